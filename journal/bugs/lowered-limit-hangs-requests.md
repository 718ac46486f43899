# A lowered memory limit left requests without an answer

**Found by:** An independent tester (a model) of the desktops, on real processes.

**Symptom.** With room for a worker's weights but not their cache, requests got a 200 and then nothing, and `/health` stayed 200.
The same happened if the pool had enough memory, but only under another plan.

**Cause.** There were three. The leader ignored that the model did not fit, unless it was recovering. The better plan needed
an exchange of layers between full nodes. An urgent standby counted as a pending move, which suspended the timeout of
oversized requests.

**Fix.** The pipeline reports `insufficient_memory` in every phase. A plan without room for the minimum context, or for a
waiting request that another plan could hold, is replaced like that of an overdue drain (drain-never-ends.md). Only a
move for memory suspends the timeout.

**Tests.** `test_limit_that_leaves_the_weights_without_their_cache_refuses_requests`,
`test_plan_without_room_for_one_request_is_replaced`, and
`test_only_a_move_for_memory_postpones_the_failure_of_an_oversized_request`.
