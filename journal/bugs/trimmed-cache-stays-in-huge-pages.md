# Trimmed cache stayed allocated in huge pages (ME1)

**Found.** By a tester (a model), at real size. After a preemption, a desktop held 20.5 GB under a limit of 16 GB, with a resident size of 13.8 GB.
All other workers lowered their own limits by a third, although no other program ran.

**Cause.** `MADV_DONTNEED` on a part of a huge page only unmaps that part. Linux keeps the whole page until memory is short, so the bytes left the
resident size and never reached `MemAvailable`. `measure_allocatable_bytes` adds those two, and so took the worker's own leak for another program's memory.

**Fix.** `release_range` first calls `MADV_FREE`, which splits each huge page that the range covers in part. Every release of cache pages passes there.

| Released blocks of 128 KiB | `MADV_DONTNEED` alone | With `MADV_FREE` | With `MADV_COLD` | `MADV_FREE` on the two edge pages |
| --- | --- | --- | --- | --- |
| 3 of 4 | 1.2, 1.3 | 20, 24 | 17, 21 | 19, 21 |
| 1 of 5 | 4.0, 4.7 | 52, 55 | 49, 55 | 52, 50 |
| 63 of 64 | 0.4, 0.5 | 4.6, 5.9 | 4.4, 4.7 | 7.7, 8.4 |

These are milliseconds for 64 MiB, in two runs on Linux 7.3. All three split every partial page (`thp_split_page`); `MADV_FREE` needs the oldest kernel.
Moving the used blocks together would need no split, but it copies them, and must wait until no job runs.

**Cost.** A trim is up to 18 times as slow, so its step on the event loop is 32 MiB instead of 64. A slower trim must not cause evictions, so
the blocks that await it now count as free when the worker decides on one.

**A regression of that step.** A tester (a model) lowered the limit of a worker with 30 GB to 4 GB, which then took 11.5 s instead of the promised 10. The pause of 5 ms after each step
held the trim to 5.5 GB/s. Above its limit, a worker now trims for 30 ms at a time, and the same run took 7.0 s (`test_trim_takes_several_steps_at_once_above_the_limit`). Scattered blocks still return at only
1 to 3 GB/s, by the table, so an excess of many gigabytes in those can be late; evicting the cache instead would cost a replay.

**The last huge page (ME2).** Each layer's last huge page is resident in full, but only its used blocks were counted: 80 layers peaked at 1,111 MB
under a limit of 1,060. Counting it would evict layers that the planner expects to fit. Instead a worker uses huge pages only while it has two of
them free for each layer. Whenever it turns them off, it releases the rest of the last one.

**Tests.** `tests/worker/test_huge_pages.py` reads the flags of the cache's own physical pages, so other programs cannot disturb it, as they do
`MemAvailable`. Also `test_nearly_full_worker_uses_no_huge_pages` and `test_blocks_that_await_their_trim_cause_no_eviction`.
