# A drain took the memory that many long answers grow into

**Found by:** An independent tester (a model) of the planner's fixes, on real processes.

**Symptom.** A worker was drained just after 14 streams of 1,500 tokens had started. The others held 13,020 entries, and five streams
later paused for 8 to 20 s. Without the drain, the longest gap was 0.1 s.

**Cause.** A drain waited for at most 8,192 tokens of growth.

**Fix.** It waits for the peak of the cache if every stream reaches `max_tokens`, where streams that end free their entries.

**Rejected on paper.** Waiting for that peak even if the pool cannot hold it with the worker. Chats ask for the whole context, so a
drain of a busy pool would last as long as its longest answer. The checkpoint's migration test, with 64 streams of 8,000 tokens, would
never move a layer. Such a cache is overcommitted with or without the drain, and the limit of 8,192 still applies to it.

**Cost and limit.** A drain may wait for `max_tokens` that the streams do not use. In an overcommitted cache, it can still cause a
preemption that the actual lengths would have avoided, and so it can for requests that arrive after its start.

**Tests.** `tests/scheduler/test_expected_growth.py`.
