# The drain of a worker without layers preempts growing streams

**Open. Found by** an independent tester (a model) of the core, on real processes.

**Symptom.** A fast worker owned all layers, with room for 14,160 entries, and a slow one was spare. Eight streams needed 24,000, which both hold together.
The slow one was drained, and `drained` within 5 s. About 40 s later there were 6 preemptions, and pauses of up to 25 s. Without the drain, layers moved to it in time.
All tokens were exact.

**Cause.** A plan needs room only for the streams' near growth, since layers can move later. A drain waits for the rest of the growth only on a node that
owns layers (`select_usable_nodes`).

**Why no fix was kept.** Once the streams are admitted, only layers on the drained worker give them the memory, and a drained worker must get no layers.

| Attempt | Result |
| --- | --- |
| Postpone the drain of a spare worker until the others can hold the streams' growth | The test passes. On real processes, nothing was preempted in 315 s, but the worker got a layer 46 s after the drain command, and later owned three of eight. That undoes the fix of blocked-drain-gets-layers.md. |
| On paper: keep the worker `draining`, without giving it layers | The streams are preempted all the same. |
| On paper: give every plan room for all `max_tokens` | Chats ask for the whole context, so layers could rarely leave a throttled node. A drain right after the admission would still preempt. |

**Workaround.** `layerpool drain --undo` returns the memory.

**Test.** `test_streams_grow_into_the_memory_of_a_spare_worker` in tests/simulation/test_spare_drain.py. Its case with the drain is an expected failure.
