# A large `max_tokens` kept every layer on a throttled desktop

**Found by:** An independent tester (a model) of the planner's fixes, on real processes.

**Symptom.** In a pool with room for 8,800 cache entries and about 2,000 in use, no layer left a throttled worker in 100 s.
The answers were short, but their `max_tokens` was 2,000. Version 0.3.0 moved two of the four layers.

**Cause.** The fix in drain-preempts-streams.md made every move leave room for growth to `max_tokens`. A drain limits admission,
so that growth falls. Under steady load without a drain it never does, so no move could lower the capacity.

**Fix.** Unless an owner is leaving, a stream counts with the share of `max_tokens` that recent streams have used, and at least with
twice its output so far. Nothing changes while streams reach their `max_tokens`.

**Cost.** Long answers that follow many short ones can outgrow the capacity that such a move left.

**Tests.** `tests/scheduler/test_expected_growth.py`.

**A hole in that fix.** An independent tester (a model) of the core added one client with `max_tokens` 8 to eight without a limit. Its requests
ended most often and kept the share near 1, so no layer left in 130 s. The share is now kept for each power of two of `max_tokens`.
The cost above turned out to be pauses of 20 to 42 s; see growing-streams-lose-cache.md.

The same tester found that a blocked drain made every move count the full `max_tokens` again. Only a move off a leaving node does now (waiting-drain-loses-layers.md).
The test is `test_unused_max_tokens_keep_no_layer_on_a_throttled_node_while_a_drain_is_blocked`.

**Still open.** On real processes, that tester's pool moved no layer after this change either, in 60 s twice and in 120 s once. The cause is not traced.
One guess: the reserve keeps the first streams' predicted growth for 60 s, and later the long answers leave no room for the move.
