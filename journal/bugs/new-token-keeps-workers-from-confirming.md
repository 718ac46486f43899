# After a rotation of the join token, no worker confirmed a restarted coordinator (OP1)

**Found by.** An independent tester (a model) of the operator's procedures.

**Symptom.** A lasting 503 "start a worker of the pool", while all workers ran.

**Cause.** A worker with a new token enrolls before it connects, and enrollment waits for a connected worker.

**Fix.** The request names the worker's stored identity. Unless that is revoked, an unconfirmed or outdated store refuses instead of asking for a retry. As after any refusal,
the worker keeps its certificate and connects. A worker with a revoked one still waits, since it could confirm nothing.

**Cost.** That worker enrolls with the new token only at its next start.

**Test.** `test_worker_with_a_new_token_confirms_a_restarted_coordinator`.
