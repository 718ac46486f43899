# A revoked key's blocks stayed after a failover

**Found.** An independent tester (a model) of the clients killed the leader during a conversation's second turn, which nobody resumed. A worker still held the first turn 60 s after the key's revocation.

**Cause.** An adopted sequence's prefix has no API key until a request claims it, so no revocation matched it.

**Fix.** Such blocks are evicted once no adopted sequence reads them, 20 s after the takeover. Nobody could have reused them.

**Tests.** `test_prefix_of_an_unclaimed_adopted_sequence_goes_with_it` in `tests/scheduler/test_prefix_reuse.py`.
