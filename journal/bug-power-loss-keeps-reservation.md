# A coordinator's power loss blocked a key with a daily limit

**Found.** An independent tester (a model) of the fixes to keys' limits. The key got a 429 `daily_tokens_reserved` 40 s after a power loss, and also after the coordinator had returned with another address. Release 0.3.0 admitted both.

**Cause.** A process counted as exited only if its address refused connections or belonged to a new process.

**Fix.** A gateway's id includes a hash of its coordinator's name, so a successor at any address proves the exit.

**Still open.** While the machine stays off, its requests stay reserved until they resume, are released or expire. No observation separates it from a suspended machine, whose streams continue later. Releasing at the lease's expiry would [let a freeze double the limit](bug-freeze-doubles-key-limits.md) again.

**Tests.** `test_power_loss_releases_reservations` in `tests/gateway/test_reservation_release.py`. Its second case is the expected failure.
