# A drain took the memory that many long answers grow into

**Found by:** An independent tester (a model) of the planner's fixes, on real processes.

**Symptom.** A worker was drained just after 14 streams of 1,500 tokens had started. The others held 13,020 entries, and five streams
later paused for 8 to 20 s. Without the drain, the longest gap was 0.1 s.

**Cause.** A drain waited for at most 8,192 tokens of growth.

**Fix.** It waits for the peak of the cache if every stream reaches `max_tokens`, where streams that end free their entries.

**Rejected on paper.** Waiting for that peak even if the pool cannot hold it with the worker. Chats ask for the whole context, so a
drain of a busy pool would last as long as its longest answer. The checkpoint's migration test, with 64 streams of 8,000 tokens, would
never move a layer. Such a cache is overcommitted with or without the drain.

**Overcommitted caches.** Another independent tester (a model) drained a worker under 16 streams with a `max_tokens` of 2,000 that ended after
1,100 tokens, like the 16 before them. There were 11 preemptions and a pause of 16 s. The drain now also waits for the peak at the lengths
that recent streams have had, and the same run paused for 0.1 s. Moves that can be undone still count at most 8,192 tokens, so that layers leave a slow node.

**Still open.** Until streams with a similar `max_tokens` have ended, the expected length is `max_tokens`, and only 8,192 tokens are protected. The same run without
the earlier streams paused for 31 s. It cannot be told from the migration test above. Answers far longer than the recent ones are not protected either.
The expected failure is `test_drain_leaves_room_for_the_first_outputs_of_overcommitted_streams`.

**Cost and limit.** A drain may wait for `max_tokens` that the streams do not use. It can still cause the preemption of
requests that arrive after its start.

**Tests.** `tests/scheduler/test_expected_growth.py`.
