# Large cache entries took workers past their memory limit

Found by an independent tester (a model) of the core, with 8 to 24 kB per token and layer.

**How it showed.** Three prompts of 2,000 tokens took a worker to 1,567 MB of its 1,325 MB; the release eefbf26 reached
1,587 MB. Random freezes and kills took workers to 1,337 of 1,200 MB (16 kB), and to 1,963 of 1,600 MB (24 kB).

**Causes.** A thread in each worker compared `mincore` and `mallinfo2` with the guard's count every 20 ms.

| Cause | Largest size seen | Fix |
| --- | --- | --- |
| Only activations bounded a microbatch. Its entries, 50 MB per layer, were copied for each follower's push, for a replay, and three times in the synthetic kernel. | 401 MB of live heap | The bounds count the larger of an activation and an entry. Pushes are split at 4 MiB, and the kernel works in chunks. |
| Dropped layers counted as free while a throttled thread still released them. | 521 MB | Population and weight transfers wait while the unreleased pages do not fit beside the counted ones. |
| A worker that owned no layer kept copying beyond its limit, for the 2 s before an eviction. | 430 MB | Each job and copy checks the limit. Population stops, and standbys go at once when the resident size nears it. |
| The cache had more resident pages than it counted. The code lets the populating thread fault in blocks that were trimmed meanwhile. | 72 MB | The trim is repeated when the thread has finished. |
| Freed buffers stayed in the heap for 20 s. | 154 MB | It is trimmed at every check while the runtime has over 140 MB. |
| A layer's move between the two caches copied whole sequences. | From the code | It copies 4 MiB at a time. |

The burst now peaks at 1,207 MB, and the two random runs stay below their limits, with exact tokens.

**Wrong guess.** The burst's excess looked like freed memory in malloc's arenas, but most of it was in use.

**Rejected.** Refusing copies at the limit: the count would never exceed it, so nothing would be evicted, and an owner
could wait for its entries without end.

**Cost.** Where an entry is larger than an activation, prefill chunks are shorter: 341 tokens at 24 kB. On a full worker,
a failover's transfers wait for the release of dropped layers. A standby may be evicted up to 2 s earlier.

**Not bounded as a whole.** Each connection has its own buffers, up to about 8 MiB when the event loop lags. Owned
layers are still evicted only after 8 s, so the leader's admission alone bounds their cache until then.

**Tests.** `tests/worker/test_memory_limit.py`, `test_large_job_is_pushed_in_chunks`,
`test_heap_is_trimmed_at_every_check_near_the_allowance`, `test_prefill_writes_a_bounded_size_of_large_cache_entries` and
`test_large_entries_are_computed_in_chunks_that_change_no_bit`.
