# The cache reserve keeps layers on a throttled node (fixed in part)

**Found by** an independent tester (a model) of the planner, with `sweep --seed 7100 --pool-count 10 --max-node-count 7 --memory-ratio 1.5`.

**Symptom.** After a slowdown of desk-01, pool 7106 stayed at 75% of the new ceiling. The throttled node kept four decode layers.

**Cause.** `CacheReserve` plans for the recent peak of the desired cache, which counts waiting requests too, and adds 4 to 12%. The target's scorer treats that size as a
constraint on every node that receives a decode layer (`create_target_scorer`). Here the streams used 107,000 entries, and needed 115,000 with their growth. Four nodes had room for a further
layer with 118,000 entries. But the reserve was 124,000, so each of those moves counted as a violation.

**Evidence.** With the reserve limited to 117,900 by hand from 30 s after the slowdown, the same simulated run recovered 87 s after the slowdown, and preempted no stream.

**Fix.** A slowdown or its end resets the reserve's hysteresis, so a peak older than 60 s no longer counts.

While a node with a throttle or a full port decodes, a receiver needs room only for the desired cache and its growth (`Snapshot.move_capacity`). The rest of the reserve has a price.
In pool 4 of `test_throughput_returns_if_the_other_nodes_have_full_memory`, a receiver had room for 62,792 entries and the reserve was 62,863. The recovery fell from over 120 s to 68 s.

**Open.** Pool 7106 was not run again. Its desired cache of 112,000 to 119,000 entries sometimes exceeds the capacity itself.

**A wrong guess.** A healthy node was 100% busy, and was taken for the bottleneck. It computed the prompts of a layer that the throttled node decoded.

**Test.** `test_reserve_of_an_earlier_cache_peak_does_not_block_the_recovery_from_a_slowdown`. Before the fix, its reserve was 11% above the cache, and its predicted throughput 71% of the control's.
