# A drain takes the memory that many long answers grow into (open)

**Found by:** An independent tester (a model) of the planner's fixes, on real processes.

**Symptom.** A worker was drained just after 14 streams of 1,500 tokens had started. The others held 13,020 entries, and five streams
later paused for 8 to 20 s. Without the drain, the longest gap was 0.1 s.

**Cause.** `MAX_PROTECTED_GROWTH_TOKENS` limits the growth for which a drain waits to 8,192 tokens.

**Not tried.** Beyond that limit, a drain could wait for the predicted peak of the cache, in which streams that end free their entries.
The plain sum of `max_tokens` would delay most drains of a large pool.

**Tests.** `test_drain_leaves_room_for_the_growth_of_many_long_outputs` is an expected failure.
