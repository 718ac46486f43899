# A worker that the pool needed was shown as `drained`

**Found by:** An independent tester (a model) of the planner's fixes, on real processes.

**Symptom.** After each restart of the coordinator, a worker whose drain was blocked was `drained` for up to 0.5 s. A script that
waits for that state would turn it off.

**Cause.** A new session has no report yet, so the worker appeared to own no layers.

**Fix.** The state is `draining` until the session has a report.

**Tests.** `tests/coordinator/test_drained_state.py`.
