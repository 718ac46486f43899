# A cancellation retracted tokens after a partition of the leader

Found by an independent tester (a model) that checked records of requests against the promises, after the first fix of
cancelled responses.

**How it showed.** A background stream ran on the leader, which lost its links to the other coordinators. A cancellation
through one of those stored 24 of the 144 streamed tokens.

**Cause.** After 2 s without a save, a new token counted as proof that a leader with the store was holding the tokens. But a
leader that is cut off generates until its 3 s lease ends.

**Fix.** The wait is longer than the lease. An answer that ends within those 3 s is still sent unsaved; that is part of the
open case of a coordinator without the store.

**Cost.** A background stream pauses once for 3.2 s, instead of 2 s, when the store stops accepting writes.

**Test.** `test_leader_that_is_cut_off_sends_no_unsaved_token` in `tests/gateway/test_store_outage.py`.
