# A cancellation retracted tokens after a partition of the leader

Found by an independent tester (a model) that checked records of requests against the promises, after the first fix of
cancelled responses.

**How it showed.** A background stream ran on the leader, which lost its links to the other coordinators. A cancellation
through one of those stored 24 of the 144 streamed tokens.

**Cause.** After 2 s without a save, a new token counted as proof that a leader with the store was holding the tokens. But a
leader that is cut off generates until its 3 s lease ends.

**Incomplete first fix.** A wait longer than the lease. An answer that ended within those 3 s was still sent unsaved.

**Fix.** A gateway that shares its store sends no unsaved token; `cancellation-loses-tokens.md` has the design and its cost.

**Tests.** `test_leader_that_is_cut_off_sends_no_unsaved_token` in `tests/gateway/test_store_outage.py`, and
`test_cancellation_keeps_the_tokens_of_a_gateway_without_the_store` in `tests/gateway/test_sent_tokens.py`.
