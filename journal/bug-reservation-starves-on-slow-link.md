# Admissions hung on a coordinator with a slow link

**Found.** An independent tester (a model) of the fixes to keys' limits. One limited key sent 125 requests a second. On a coordinator with 1 Mb/s, its requests waited until that load ended.

**Cause.** The conditional commit of a reservation always conflicted with the faster coordinators' commits, and was repeated without a limit.

**Fix.** After 10 s of conflicts the request gets a 503, so that a client or a proxy tries another coordinator.

**Still open.** The slow one admits none of that key's requests under such load.

**Tests.** `test_admission_that_loses_every_commit_gets_a_503` and the expected failure `test_slow_gateway_admits_a_busy_key` in `tests/gateway/test_reservation_release.py`.
