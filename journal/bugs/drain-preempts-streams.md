# A drain or a split discarded running streams' cache

**Found by:** An independent tester (a model) of the desktops, on real processes.

**Symptom.** A stream of 5,000 tokens paused for 32 to 44 s after a drain, and ended with `generation_failed`. A joiner that
started a split paused four streams for 38 s.

**Cause.** A node could leave if the others held the model with 2,048 tokens. The reserve then fell below the cache in use, and
the leader preempted 6 s later.

**Fix.** A leaving owner stays until the others hold its layers with the admitted streams' cache and their growth. The same
count is a constraint in the score and at each cutover. Meanwhile admission is limited to 90% of the cache that will remain,
so the drain ends under any load. `status` reports `drain_blocked`.

**Rejected.** Counting every stream to its `max_tokens` would block drains and rebalancing in a large pool, since chats mostly
ask for the whole context. The growth counts up to 8,192 tokens in all. Streams that are admitted during the drain count only
with their usual reserve, or each new one would postpone it again.

**Cost.** A drain can last as long as the running streams, and new requests may wait meanwhile. A pause or a shutdown has a deadline,
so it waits for only half of its timeout, and may then still preempt.

**Tests.** `tests/simulation/test_planned_moves.py`: the drain and the split. The liveness test fails if a planned move preempts.
