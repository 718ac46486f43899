# A drain did not end if its owner could not reach the only spare

**Found by** an independent tester (a model) of the fixes for cut links. A seeded test found the third cause.

**Symptom.** Under load, the worker was still `draining` after 130 s, without `drain_blocked`. With the link intact,
the drain took 4 s.

**Causes.**
1. The planner learned only of cut links that microbatches cross, and waited for a copy of the cache over another one.
2. An empty copy of a small cache counted as warm. The cutover then stalled, and the owner was excluded.
3. A spare that was excluded for its link to the drained worker returned only to prevent an outage.

**Fix.** When a vacating plan's transfers have been idle for 3 s, the leader tests the links of its copies. The planner moves the layers
around a cut one, or holds back requests and moves them without cache. An empty copy of a leaving node's layer is cold. A detour also
ends the exclusions that block a drain. If no plan without the worker avoids the cut links, `drain_blocked` says so.

**Failed attempt.** Testing the links every 10 s ended two real drains, but not the simulated one, because of the second cause.

**Tests.** `tests/simulation/test_cut_links.py`, and `tests/simulation/test_liveness.py`, whose seed 22 showed the third cause.
