# A finished background response held its slot

**Found.** An independent tester (a model) of the clients sent responses one after another with a limit of 1, and 9 of 20 got a 429.

**Cause.** Each polled gateway holds the slot until it notices the end itself.

**Fix.** Gateways publish the ids of responses instead of their hashes. Before a refusal, a gateway reads which of them have ended, were cancelled or were deleted.

**Rejected.** A faster release only narrows the race, and fails for a gateway that lags.

**Cost.** Two reads for each listed response before a refusal, shared by a key's simultaneous requests.

**Tests.** `test_response_that_ended_on_another_gateway_holds_no_slot` in `tests/gateway/test_key_limits.py`.
