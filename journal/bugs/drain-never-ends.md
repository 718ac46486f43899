# Drains that never ended

**Found by:** an independent tester (a model) of the desktops, and seed 862 of the liveness test.

**Symptom.** A worker stayed `draining`, without a transfer or a warning.

**Cause.** There were four; the table has them.

**Fix.** Each has its own.

| Case | Cause | Fix |
| --- | --- | --- |
| Two pipelines | The worker's pipeline needed it, and the division counted its memory. | That pipeline is dissolved once its streams have ended. |
| An excluded worker | Only the planner released copies, and it does not see excluded workers. | The leader releases them. |
| Seed 862 | The target did not fit beside the cache reserve. | An overdue move needs room only for the admitted streams, and limits admission. |
| An exchange | No node had room for a further layer, so no move could begin. | Admission stops. Once no stream has cache, the pipeline stops and recovers into the target. |

A transfer that has its memory and makes no progress starts no exchange, nor does a pool without a source of weights: both
could turn a late drain into an outage.

**Cost.** Before an exchange, new requests wait for the longest running stream, and then for the weights.

**Tests.** `tests/simulation/test_planned_moves.py`, `tests/planner/test_blocked_moves.py`, and seed 862. The liveness test's
streams now end while admission is limited: they never ended before, so a drain could end only by preempting them.
