# A lowered memory limit preempted 337 of 400 streams, although each layer had a standby (CA1)

**Found by** an independent tester (a model), in one run at real size on separate machines.

**Symptom.** One desktop's limit fell from 26.8 to 16 GB. No layer left it, and after 6 s the leader preempted. The median pause was 121 s.

**Cause.** Only the cache that the planner's target had room for was protected, and that target was older than the limit until a search of 12.7 s had ended.
While requests waited for memory, the search did not even require room for the cache in use.

**Fix.** The layers move to their standbys without a search, and the protection ends only after a search on the present facts has failed ([lowered-limits.md](../lowered-limits.md)).

**Cost.** Without a warm standby, all streams can pause for copies of up to 20 s, where a few were sometimes preempted instead.

**Tests.** tests/planner/test_lowered_limits.py.
