# A coordinator's power loss blocked a key with a daily limit

**Found.** An independent tester (a model) of the fixes to keys' limits. The key got a 429 `daily_tokens_reserved` 40 s after a power loss, and also after the coordinator had returned with another address. Release 0.3.0 admitted both.

**Cause.** A process counted as exited only if its address refused connections or belonged to a new process.

**Wrong guess.** The first fix only recognized a successor by its name, and assumed that a release at the lease's expiry must [let a freeze double the limit](freeze-doubles-key-limits.md). But the kernel still accepts connections for a frozen process, and a machine that returns can check what was released.

**Fix.** A gateway without a lease whose port does not accept a connection counts as dead, and its reservations are marked as released. If it returns, it takes back each one that still fits the limit. Each other request ends with `reservation_lost`, and can be resumed, so that only a resume exceeds the limit. A request that is already a resume continues.

**Cost.** After a suspension or a partition of over 10 s, a stream can end with that error, if its key has meanwhile used the tokens.

**Tests.** `test_power_loss_releases_reservations` and `test_gateway_that_seemed_to_be_dead_keeps_the_limit` in `tests/gateway/test_reservation_release.py`; the faults `power_loss`, `long_freeze` and `long_isolation` of `tests/promises`.
