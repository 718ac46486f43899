# Recurring peaks of the cache move layers to a throttled node and off it again

**Open. Found by** an independent tester (a model) of the planner's fixes, on real processes.

**Symptom.** One of three workers stayed at 30% speed under seven clients, and the other two had room for 3,900 tokens with its layers.
In 300 s it owned 4, 2, 4, 2, 4 and 2 layers on loaded cores, and in another run 4, 2, 4 and 2. After a return, the layers stayed for 66 to 105 s, at
about 60% of the throughput. No stream was preempted. Before bug-growing-streams-lose-cache.md was fixed, one run gave 4, 2, 3 and 2.

**Cause,** from the code. Layers return when the cache predicted for the next 20 s exceeds the capacity. `CacheReserve` keeps that peak for 60 s and
then forgets it, so the layers leave again until the next one.

**No fix was tried.** Keeping the layers off preempts streams, and keeping them on the throttled node forfeits the throughput for good.
Admission could instead hold back the requests that cause the peak.

**Test.** `test_recurring_cache_peaks_do_not_move_a_layer_back_and_forth`, an expected failure.
