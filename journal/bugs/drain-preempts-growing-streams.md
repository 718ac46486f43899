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

**The first answers.** Until streams with a similar `max_tokens` have ended, the expected length is `max_tokens`. No plan had room for that peak, so only 8,192
tokens were protected, and the same run without the earlier streams paused for 31 s. A larger expected peak thus got less room than a smaller one.
On real processes, with answers that may end early, it now pauses for 0.1 s. The peak counts up to the capacity of the largest plan, so the drain waits until enough streams have ended. The migration test differs from this case
in `ignore_eos`: its streams cannot end early, so they are preempted with any plan, and the drain still does not wait for them.
`test_drain_does_not_wait_for_max_tokens_that_no_plan_has_room_for` now sets `ignore_eos` too, because it otherwise described this bug.

**What no rule can protect.** The leader cannot tell when a stream will end. It can be preempted after a drain of an overcommitted pool if it is
far longer than the recent ones, or if it has `ignore_eos` and its client would have closed it in time. Only waiting for every `max_tokens` covers those,
which is the option rejected above.

**Cost and limit.** A drain may wait for `max_tokens` that the streams do not use. It can still cause the preemption of
requests that arrive after its start.

**Tests.** `tests/scheduler/test_expected_growth.py`.
