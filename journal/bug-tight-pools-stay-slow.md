# Small pools with full memory stay below 80% after a slowdown (open)

**Found by** an independent review (a model), with `sweep` and on real processes.

**Symptom.** Three random pools with 1.3 copies of memory, `draw_scenario(seed, range(2, 11), 1.3)`, never regain 80% of the new ceiling.
These are single simulated runs of fed05d0. Shares are `work_ratio`.

| Seed | Nodes, streams | Victim | Before | After | With attempt 1 |
| --- | --- | --- | --- | --- | --- |
| 4 | 3, 48 | desk-03 | 92% | 69% | |
| 11 | 6, 3 | desk-01 | 88% | 76% | 78% |
| 2 | 7, 4 | desk-05 | 85% | 75% | 78%, with attempt 2 as well |

**Trace.** The last cutover comes within 6 s in all three. In pools 4 and 11 it gives exactly the layer counts of the ceiling, so the search
is not late. The victim must keep layers, and those that it releases leave it with most of the pool's free memory. So it follows 8 of 12,
10 of 19 and 18 of 22 layers as a standby, and downloads their weights. Both use its CPU quota: its estimated speed falls to 21 to 24%
of the former one, where the ceiling assumes 30%. In pool 4 it is often 100% busy, and the others 50 to 70%.
Each plan also gives one node two stages, where the ceiling has one. That cost was not measured.

**Failed attempts.**

1. A throttled decode owner downloads only urgent weights. No pool recovers, and a crash during the slowdown would wait for those weights.
2. No node prefetches while a decode owner is throttled.

**Not tried.** Longer intervals between the pushes to a throttled standby, and dropping its third copies. Dropping its second copies
would turn a crash during the slowdown into a replay.

**Test.** `test_throughput_returns_if_the_other_nodes_have_full_memory` in tests/simulation/test_slowdown_limits.py, an expected failure for pools 4 and 11.
