# One request crashed every worker after a change of the context

Found by an independent tester (a model) of the operator's tools.

**How it showed.** After a rolling restart with a larger `--max-context-tokens`, or a resume after a restart with a
smaller one, all workers exited with an `IndexError`.

**Cause.** A worker sized its block table by the context of the first coordinator that it met. The option belongs to
each coordinator, and a stored request outlives it, so nothing guaranteed that a sequence fitted.

**Fix.** The table grows. The context now limits admission alone, and a worker no longer reloads its layers when only
the context changes.

Rejected: comparing the context at registration, which splits the workers between the coordinators in the middle of a
rolling restart; and ending longer sequences at the leader, which fails requests that the pool has admitted and can
compute exactly.

**Cost.** A request that was admitted before the limit was lowered still runs to its own length.

**Tests.** `test_stream_resumes_beyond_a_lowered_context` and
`test_leader_with_a_lower_context_serves_what_another_coordinator_admitted` in `tests/coordinator/test_model_fence.py`.
`test_worker_follows_a_raised_context_limit` waited for the reload's log line; it now compares 200 tokens, past the
previous limit of 32, with the reference.
