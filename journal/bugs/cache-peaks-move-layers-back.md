# Recurring peaks of the cache move layers to a throttled node and off it again

**Found by** an independent tester (a model) of the planner's fixes, on real processes.

**Symptom.** One of three workers stayed at 30% speed under seven clients, and the other two had room for 3,900 tokens with its layers.
In 300 s it owned 4, 2, 4, 2, 4 and 2 layers on loaded cores, and in another run 4, 2, 4 and 2. After a return, the layers stayed for 66 to 105 s, at
about 60% of the throughput. No stream was preempted. Before growing-streams-lose-cache.md was fixed, one run gave 4, 2, 3 and 2.

**Cause,** from the code. Layers return when the cache predicted for the next 20 s exceeds the capacity. `CacheReserve` keeps that peak for 60 s and
then forgets it, so the layers leave again until the next one.

**Fix.** The second return within 300 s shows that the peaks recur. No move for throughput may then lower the capacity to that of the plan which the return replaced
(`CapacityFloor`). The floor ends once no peak has exceeded that capacity for twice the interval between the returns, or when the members or the throttled nodes change.
It never forces a move. The test's layer counts were 3, 4 six times, and are now 3, 4, 3, 4 and then always 4.

**Cost.** While the peaks recur, the layers stay on the throttled node, and the throughput is that of the slower plan, which is the best one with room for the peaks.

A simulated run measured that cost. Three equal workers served seven short streams, and every 240 s seven long ones, which did not fit unless the throttled worker had four layers instead of two.
In the 1,200 s after the slowdown, the pool reached 59% of the short streams' ceiling with the floor, and 62% without it. Its layers left and returned twice with the floor, and four times without it.
No pause was over 2.2 s. The first move took 10 s in both, and the floor began only with the second return, after 366 s.
So the floor is not what keeps this pool below 80%: that ceiling's plan has no room for the peaks. Without the floor, the layers also stay for minutes after each peak (cache-reserve-blocks-recovery.md).

**Not tried.** Admission could instead hold back the requests that cause a peak. It would have to reserve each stream's expected growth, where it now reserves 48 tokens.

**On real processes,** the tester's script had one return in 410 s with the fix, so it did not reach the floor.

**Tests.** `test_recurring_cache_peaks_do_not_move_a_layer_back_and_forth` and the two after it, in tests/planner/test_growing_streams.py.
