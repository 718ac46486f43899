# After a batch, copies and drains stalled (PL4)

**Found by** an independent tester (a model) of the dashboard, on real processes.

**Symptom.** After a batch of 400 lines, "Layer 0 has only one copy" stayed beside nearly empty desktops, and a drain took 45 s or more instead of 2 s.

**Causes.** With three real workers whose memory the batch nearly filled, the drain had not ended after 60 s and about 40 cutovers, in two of two runs.

1. The reserve for the batch's peak decays over minutes, and went before second copies and the drain's transfers.
2. The forecast for young streams took exactly the memory that two copies of the model leave, although each node wastes up to one cache. With small weights, the first layer then had no second copy. The forecast also counted the leaving node's memory.
3. One step freed memory for the target, and the next took it back for throughput. Each cutover counted as progress, so the target never evicted anything.

**Fix.** A reserve beyond two to five times the need of the last 10 s is a forecast, and a forecast gets only what two whole copies on the staying nodes leave. Moves for throughput still keep room for the peak.
While a plan is being evacuated, no step takes a layer from its owner in the target. The same drain took 2.0 s, in one run.

**Wrong guess.** The retained prefixes of the batch seemed to make complete copies look incomplete. The leader's and the workers' counts agreed, and four runs with ample memory drained within 2.3 s.

**Cost.** If the load returns to its peak, the second copies that took the memory are dropped again.

**Tests.** tests/planner/test_stale_reserve.py. The third cause has no test of its own.
