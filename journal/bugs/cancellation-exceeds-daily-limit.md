# Cancellations took a key past its daily limit

**Found.** An independent tester (a model) of request histories. Background responses were created on one coordinator and cancelled through another. Keys with 1,000 tokens a day used 2,470 to 6,695, without a fault.

**Cause.** The cancelling gateway ended the reservation, but counted no prompt if it knew no token. The first gateway saved the prompt later, and also what it generated until it noticed the cancellation.

**Fix.** The commit that ends the reservation counts the prompt and the outcome's tokens, and makes the request's usage final. No client gets a later token.

**Rejected.** Keeping the reservation until the first gateway has stopped would refuse or shorten the request that follows a cancellation.

**Cost.** Up to a second of computed tokens is not counted.

**Test.** `test_cancellation_through_another_gateway_keeps_the_limit` in `tests/gateway/test_reservation_release.py`.
