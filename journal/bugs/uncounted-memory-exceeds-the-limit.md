# Uncounted allocations took a worker above its limit (ME2)

**Found.** By a tester (a model), in four ways. The fourth, each layer's last huge page, is in [trimmed-cache-stays-in-huge-pages.md](trimmed-cache-stays-in-huge-pages.md).

| Allocation | Cause | Fix | Peak before, after; limit |
| --- | --- | --- | --- |
| Queued activations | The chunks in flight were bounded by time alone, and all collected at a slowed worker. | The leader bounds them by 5% of the smallest prompt owner's memory, or 24 MiB. A worker counts what exceeds 24 MiB, and evicts standbys for it. | 442, 167; 215 MB |
| The attention's workspace | It grew with context and threads, and never shrank. | It has 24 MiB and a quarter of the worker's free memory. With less, it gathers fewer heads, then narrows its tiles, then uses fewer threads. No bit changes. | 480, 355; 441 MB |
| The block table | Each row has space for a whole context, and numpy gave the array huge pages. | It has small pages, and a freed row returns them. | 659, 503; 600 MB |

A search for others found the copy of the leader's sequence log: up to 4 million tokens as Python integers, 160 MB. It now keeps arrays (`test_sequence_log_keeps_a_token_in_a_few_bytes`),
and builds the lists only for a moment when a new leader asks for it.

**Rejected.** A fixed reserve for the workspace would take 400 MB at 16 threads and 131,072 tokens, also from workers that never see such a prompt.
Backpressure on the activation connections can deadlock a worker with two stages, and would look like a full link.

**Cost.** A full worker computes a long `F16` context with fewer threads, and a pool of very small workers has fewer chunks in flight. Neither was timed.

**Open.** One task always runs, and its scores take 64 bytes for each token of context, so a context above 393,216 tokens can exceed the fixed part.

**Tests.** `test_chunks_in_flight_stay_within_the_memory_of_one_stage`, `test_queued_activations_displace_a_standby`, `test_workspace_of_a_long_context_follows_the_spare_memory`,
`test_small_workspace_changes_no_bit` and `test_block_table_is_resident_only_where_it_is_used`. The tester's scripts pass.
