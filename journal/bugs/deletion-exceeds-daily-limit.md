# Deletions through another coordinator passed the daily limit

**Found.** A tester of fixes (a model). A client created a background response on one coordinator, polled and deleted it through another, and repeated that. Its key used 1,396 to 1,444 of 1,000 tokens a day.

**Cause.** The deleting gateway ended the reservation, while the first one generated for up to another second and was charged. The fix for [cancellations](cancellation-exceeds-daily-limit.md) makes the counts final, which does not suit a deletion: an open stream still receives those tokens.

**Fix.** A reservation lists every gateway that runs its request. It counts as running until each has stopped or exited. Only the last token or a cancellation ends it earlier.

**Cost.** After such a deletion, a request that needs those tokens can get 429 `daily_tokens_reserved` for about a second. A stream that was resumed after its coordinator's death and then closed stays reserved until 10 s after that death.

**Tests.** `test_deletion_keeps_the_reservation_until_every_gateway_has_stopped` and `test_exited_gateway_releases_no_request_that_another_one_runs` in `tests/gateway/test_reservation_release.py`.
