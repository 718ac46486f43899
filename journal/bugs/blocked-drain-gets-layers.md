# A worker whose drain was blocked got more layers

**Found by:** An independent tester (a model) of the desktops, on real processes.

**Symptom.** When the other worker slowed down, the drained one went from one layer to seven.

**Cause.** A blocked drain made every leaving owner an ordinary node. That also stopped the handover of other leaving nodes.

**Fix.** Outside a recovery, a further layer on a leaving node is a violation. Whether a node can leave is decided for each
node, paused ones first. A recovery may still use a node that is not drained yet, at a price.

**Mistake.** The search's memory-filling start first kept such a node's layers even if its lowered limit had no room for them, so a
recovery could lack any start that fits. Seed 1321 of the liveness test showed it.

**Cost.** Such a node no longer relieves a slow desktop.

**Tests.** The first two of `tests/planner/test_blocked_moves.py`.
