# A coordinator that returned from a partition exceeded a daily limit

**Found.** An independent tester (a model) of the fixes to keys' limits. After a partition of 16 s, a key had used 606 and 614 of its 600 tokens without a resume, in two of six runs.

**Cause.** The gateway submitted its streams as soon as it reached a leader. It checked their [released reservations](power-loss-keeps-reservation.md) only once it reached the store.

**Fix.** A gateway that misses a leader, and has not renewed its lease for 9 s, pauses the uninterrupted requests of keys with a daily limit until that check. A resume ends the pause.

**Rejected.** Pausing whenever the lease is overdue would stop streams that a store outage leaves running.

**Cost.** After such an outage, those streams also wait for the store and for a check that runs every 0.5 s. They take their concurrency slots again, as resumes do.

**Not covered.** A suspended machine runs no check before it wakes, so its streams may continue until the store answers. That was not tried.

**Tests.** `test_gateway_that_reaches_the_leader_before_the_store_keeps_the_limit` in `tests/gateway/test_reservation_release.py`.
