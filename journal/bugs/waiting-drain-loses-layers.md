# Layers left a slow worker whose drain waited, and could not return

**Found by** an independent tester (a model) of the planner's fixes, on real processes.

**Symptom.** After short answers, eight streams of 1,100 tokens started, and one of three workers dropped to 30% speed and was drained.
The drain waited for the streams, but two of its layers left for speed. Two streams were preempted and paused for 18 s, in two of two runs.
Without the drain, the longest gap was 0.3 s.

**Cause.** The fix for a blocked drain in max-tokens-blocks-rebalancing.md let every move count only the expected growth while a drain waits.
That estimate relies on layers returning when streams outgrow it, and a drained worker gets none.

**Fix.** A plan that takes a decode layer from a leaving node needs room for the same growth as the drain itself, in the search and at the
cutover. Moves between the other nodes still count the expected growth.

**Cost.** A slow worker whose drain waits or is blocked can keep layers for `max_tokens` that the streams do not use.

**Test.** `test_layers_leave_a_throttled_node_whose_drain_waits_only_with_room_for_max_tokens`.
