# A lowered memory limit, and the time of the planner's search

## Problem

At real size, one lowered limit preempted 337 of 400 streams (bugs/lowered-limit-preempts-streams.md). The leader preempts 6 s after the capacity has fallen, and the worker evicts owned
weights after 8 s. The planner protected only what its present target had room for, and the search for a new one took 12.7 s. The simulator charged nothing for a search, and did not show it.

## The cost of a search

Each step of the search was timed in a real coordinator under `benchmarks/many_workers.py`, one run each. Wall time and CPU time differed by under 3%.

| Workers, layers, streams | Steps | Mean |
| --- | --- | --- |
| 6, 20, 100 | 989 | 1.70 ms |
| 12, 40, 200 | 3,052 | 2.14 ms |
| 24, 80, 400 | 4,700 | 2.98 ms |

The simulator charges 1.75 ms, and 0.65 µs for each node and layer. The coordinator's real budget (coordinator-load.md) then decides how many steps a tick gets. As with a frame's cost, the charge delays no callback.
The gateway's CPU time is still free, so a simulated search is faster than one on a busy coordinator.

## Showing the bug

real-size.toml with 26.8 GB a desktop, on the hardware of separate machines. Each row is one fork of the same warmed-up run, in which the limited desktop decodes 7 layers, all with a warm standby.
"Busy" adds 0.4 cores to the leader's loop, which leaves the search its minimum share of 10%.

| Limit, standbys' weights, loop | Before | After |
| --- | --- | --- |
| 60%, in memory | No preemption; cutover after 1.0 s | No preemption; cutover after 0.2 s |
| 50%, four of seven only on disks of 500 MB/s, busy | 188 streams preempted, longest pause 14.4 s | None preempted, 0.9 s |
| The same for another desktop | Not run | None preempted, 1.2 s |

So the charge alone did not show the bug. It needs standbys that must first read their weights, since the search for a step uses those that need no transfer.

On real processes, four workers served 12 layers of 20 MB to 12 streams, and the largest owner's memory was halved. With 170 MB each, its layers moved within a second, no stream was preempted, and the longest gap was 0.2 s (one run).
With 130 MB each, one stream was preempted in each of two runs, and paused for 8 s. In the traced one, that came 9 s after the limit, when the streams had outgrown the 12,207 entries that the best plan holds. All tokens were exact. The real size was not run again.

## Existing tests with the charge

| Test | Result |
| --- | --- |
| `test_drain_ends_although_the_owner_cannot_reach_the_only_spare` | A real outage, now fixed (bugs/exchange-restarts-its-search.md). |
| Three full nodes after a slowdown | Another of the three seeds misses (bugs/tight-pools-stay-slow.md). |
| Two tests of link estimates | They keep a free search, and so their earlier timing. In one, the later first plan met estimates that the unlimited links of the warm-up had lowered, and gave layers to desktops that the test needs idle. In the other, one port's estimate was 69% of its rate, against a bound of 75%. That bound is not reliable: seed 2 has 61% with a free search. The case with the charge is an expected failure. |
| A link that slows down, seed 14, in an earlier build | The cache was full, and one stream outgrew its predicted peak and was preempted. While requests wait, no layer moves for further growth. That rule was not changed. |

## Design

- **A target without a search.** As soon as the running plan lacks memory for the cache in use, the excess layers go to the nodes that are ready soonest (`repair_plan`). If that keeps the cache and needs
  no copy of it, no search runs. Every move that is ready is cut over at once, at any cost in throughput.
- **A valid plan holds the cache in use.** While requests waited for memory, a plan needed only the capacity of the running one. Requests always wait after a limit has fallen.
- **Delay costs as much as in a failover**, since all streams stop after 8 s.
- **The protected count falls only after a search on the present facts has ended** (`CacheProtection`), also in a recovery and for a new leader. It cannot rise meanwhile, so a slow search lets no cache outgrow its memory.
  The 6 s remain, but no longer race the search.
- **If the target has room, no stream is preempted** while its copies are faster than a replay of the excess. After a node has lost over 10% of its memory, they may also take up to 20 s, or the replay of the whole cache if that is shorter.

## Failed attempts and wrong guesses

- The first version had only the target without a search, and the protection. In the second row it paused all streams for 6.8 s: that target lost to the running plan, and the search then selected a plan for 384,000 of 430,000 entries.
  Neither was a violation, because requests were waiting.
- The first version on main waited for copies of any length after such a loss. All streams then stopped for a copy that the recovery abandoned (bugs/lowered-limit-waits-for-slow-copy.md).
- A longer delay was not tried. The worker must be below its limit after 10 s, and no delay exceeds every search.

## What the hardware rules out

- A worker whose only copies alone exceed its new limit must drop cache within 10 s. A port of 1 Gb/s carries 1 GB in that time, and one layer's cache is 1.7 GB at real size. The leader then preempts the excess after 6 s, since the loss of a layer would replay all streams.
- A warm standby without memory for the weights cannot take over. In 40 random pools of the planner's model, 63 halvings had warm standbys and room; 61 were repaired within 8 s. The other two had 1.6 copies of memory, and needed a copy to a third node, of 25 and 28 s.
  All streams pause from the worker's eviction until then, and none is preempted.

## Open: a pause of about 4 s

In `test_halved_memory_limit_pauses_no_stream`, the layer moves after 0.1 s, but the old owner keeps it until the cutover has settled. That waits for every earlier microbatch, and 11 were still in flight after 8 s, with the later
nodes fully busy. The worker then evicts weights before any cache, including those of a layer that stays, and all streams pause for 4.5 s. None is preempted. Evicting the moved layer's cache first would avoid that, but could lose entries that the
new owner has not fetched. A settlement for each layer, which ends when the earlier microbatches have passed that layer, was not built.
