# A long prompt moved a layer to a worker whose drain was blocked

**Found by:** An independent tester (a model) of the planner's fixes, on real processes.

**Symptom.** After a prompt of 3,000 tokens, the drained worker owned five layers instead of four.

**Cause.** A further layer on a leaving node had the same price as the memory violation that it repaired.

**Fix.** It now costs as much as 100 violations, unless the running plan has no room for the minimum context.

**Cost.** A request that fits only with further layers on a drained worker ends with `generation_failed` after 30 s.

**Tests.** `test_long_request_moves_no_layer_to_a_node_whose_drain_is_blocked`.
