# One objective for two routes

[plan-search.md](plan-search.md) has since replaced the search and the risk's formula, and changed some prices.
This planner replaces the one of [planner.md](planner.md) and [standby-placement.md](standby-placement.md), whose
estimation it keeps. Figures are from `layerpool simulate` or `sweep`, one run each unless stated, on commits between
68d515b and 48bc74d. The simulator differs from single real runs by up to 13 points
([simulator.md](simulator.md)), so a difference of two points decides nothing.
[separate-machines.md](separate-machines.md) has the real runs.

## Problem

The old planner maximized one route's throughput at a nominal peak load, and placed standbys afterwards. At real
size a desktop holds seven or eight layers, so its best plan left no memory next to the long stages. On random pools it
ran at 75% of the ceiling at the median and recovered in 58 s; 11 of 36 victims never recovered, and 7 of 12 later crashes needed a replay.

## Design

- **Two routes by dynamic programming.** For a node order and a split into decode and prompt nodes, one batched program solves
  many limits on the slowest stage. Each limit on the copies per node (none, 0.5, 1, 2, 4, any) gives one candidate.
- **Risk in closed form.** Solving each node's failover for each candidate is too slow. Hall's condition bounds it instead: the
  layers of an interval can run no faster than the nodes that hold any of them. The losses are combined by a 6-norm.
- **Annealing** then changes boundaries and the order, because the dynamic program does not see the risk. Scores for
  half-memory.toml with none, the present and five times the effort: 460, 513 and 525 tokens/s.
- **Slices.** The search is a generator that yields every few milliseconds, so it needs no thread and is deterministic.

## Prices

| Choice | Evidence |
| --- | --- |
| Risk price | From 0.15 to 0.6, the worst throughput right after a throttle at real size rose from 64% to 78% of healthy, and the healthy rate fell by 1%. It is now 1.0. |
| Risk is asymmetric | With the full credit for lowering it, the planner made cutovers that cost 12.8% and 5.5%, and kept prompt routes that did nothing. A plan now pays in full for raising it, and gains 0.12 of that for lowering it. |
| A price on nodes of both routes | Disjoint routes gave 112% of the ceiling, and plans that shared four to eight nodes 100%. |
| Prompt route's margin | A bonus of 0.02, a utilization of 0.92 and one prompt token per generated one selected 9 decode nodes for steady.toml (102 to 106%). With 0.008, 0.98 and 0.85 it selects 10 (108 to 110%). Assuming 25% more prompt capacity cost office-day 9 to 13 points. |
| Replication's share of a link | At 30%, too few third copies remained: the worst throttle left 63% of the throughput, against 77%. At 75%, with four copies, office-day gained two points, but join.toml had paused for 4.4 s with links that full. It is 60%. |
| Price of removing the prompt route | office-day gave 78% while the planner switched between one route and two, since the second takes a minute to return. With this price, the risk weights above and paced copies, its first 330 s gave 97%. |
| Copy price | 96 to 98% on those 330 s from 8e-5 to 1e-3, so it hardly matters. |
| Urgent copies only for a gain of 15% | 98%, against 97% with all of a target's copies urgent. |
| Horizon during a slowdown | From 90 s to 40 s, with urgent copies whenever only one route is left: the worst of eight victims at real size went from never recovering to 47 s, and office-day's first 330 s from 98% to 96%. |

## Mistakes

- Two separate stages on one node break the interval bound, and the search found such plans. A node now has one stage on each route.
- A fractional number of microbatches promised gains at light load that the scheduler cannot realize.
- A constant loss for "needs weights first" made all plans equal when desktops have seven slots. With a loss that grows with the
  missing layers, the worst failover rose from 171 to 230 tokens/s to about 416, in two seeds of three.
- Times to ready assumed the whole link. They now use what traffic leaves, and count the source's upload.
- A throttled node spends a fixed part of its quota on traffic, so its mean speed overstates what it can own.
- During a recovery, freeing memory for the target could evict the only copy of a layer's cache.

## Real runs on one machine

At `--scale 16` on 32 cores. render.toml, shortened to 130 s with its throttle at 70 s, ran alternately with 68d515b on an idle machine:

| | 68d515b | 85e48e3 |
| --- | --- | --- |
| Before the render | 93, 95, 96% | 106, 111, 107% |
| After it | 84, 85, 82% | 93, 86, 89% |
| Recovery | 0, 9, 1 s | 1, 34, 3 s |
| Pause | 1.8, 1.6, 1.7 s | 2.0, 2.2, 2.0 s |

The first 150 s of render.toml, alternately with the [baseline](baseline.md):

| | 2cab7eb | 48bc74d |
| --- | --- | --- |
| Before the render | 95, 90, 86% | 106, 106, 103% |
| After it | 83, 79, 82% | 101, 100, 94% |
| Recovery | 0, 24, 14 s | 0, 0, 6 s |
| Pause | 1.7, 1.9, 2.2 s | 2.2, 1.9, 2.3 s |

office-day.toml ran twice, both times disturbed. On 081adcb, beside twelve cores of other work, it reached 78% and paused for 2.9 s. On c049d5c it
reached 81%, with 8.7% of the CPU time withheld: 69% before the first event, and 91 to 96% in the last 150 s. 68d515b had reached 86.5% undisturbed and
78% with 10% withheld, so these runs show neither a gain nor a loss. The simulator's 95% is not confirmed.

## What remains

- **Full memory at real size.** When a throttled node's layers have no third copy, the pool falls back to one route at 75 to 80% of the
  ceiling. The second route returns only after two to four layers per node are copied, which takes 60 to 110 s. A target that sends
  one layer to each of many nodes, with a cutover after each, was not built.
- **A slow cutover.** Chunks that are already on the prompt route must pass the throttled node before the next plan. In one of eight
  victims that reached the 30 s timeout, and the epoch was revoked.
- **No standbys.** With `--standby-mode off`, render.toml paused for 2.7 s and stayed at 60%. The throttled node is the only source of its caches, and serves 30 MB/s.
- **A replay** uses the routes of the failover, not a placement made for it ([routes.md](routes.md#a-replay)).
- **Constants.** The aim was under half of the old planner's 93. There are about 40 parameters and 75 module constants; the sweep
  was too slow to test the removal of each.

## The last figures of this search

| Scenario | Where, and commit | Share of the ceiling | Pause | Recovery |
| --- | --- | --- | --- | --- |
| render, its first 150 s; three runs | One machine, 48bc74d | 103 to 106% before the render, 94 to 101% after it | 2.3 s | 0, 0 and 6 s (goal: 10 s) |
| office-day | One machine, c049d5c, with 9% of the CPU time withheld | **81%** (goal: 100%) | 2.4 s | **Not within 70 s** of its first two renders |
| light: 8 streams | One machine, 081adcb | 84% | 1.0 s | 11 s |
| half-memory; three runs | 24 machines, 081adcb | 83 to 91% healthy, 70 to 81% after the render, **58** to 68% after the crash | 2.7 s | 1 s, 37 s and **not in 180 s** |
| gray-failure | 24 machines, c049d5c | 85%; no healthy node excluded | 3.5 s (goal: 5 s) | |
| rejoin | 24 machines, c049d5c | **64%** after the return (goal: 85%) | 2.3 s | |
| join | 24 machines, 0ca0a63 | **75%** after the joins (goal: 85%) | 1.1 s | |
| power-strip | 24 machines, c049d5c | 68% after losing two desktops; **20%** after six more | 2.3 s; then a replay of **over 270 s** | |

All compared tokens equalled the reference. The first token came after 6 to 9 s at the median in render, office-day, half-memory and
real-size, and after 19 to 60 s at p99. No run of office-day had an undisturbed machine; it simulates at 95%.

### Simulated

`layerpool simulate` and `sweep` [differ from real runs](../docs/simulation.md#accuracy) by up to 13 points. One run each.

| `layerpool sweep`, commit 48bc74d | Cases | Recovery: median, worst | Worst pause | Other |
| --- | --- | --- | --- | --- |
| `real-size.toml --hardware separate-machines` | 24 | 0 s, **61 s** | 2.3 s | |
| `--pool-count 20 --seed 100 --victim-count 5` | 92 | 2 s; **8 cases never** | 2.8 s | Those stay at 66 to 76%. Healthy pools: 92% at the median, 63% at worst. |
| `--pool-count 6 --seed 200 --max-node-count 12 --victim-count 3 --fault render-crash --memory-ratio 2` | 17 | 44 s; **5 cases never** | 1.8 s; **14.7 s** at the crash | No replay |
| `steady.toml --fault double-crash --victim-count 24` | 24 | | 2.1 s | No replay |

| `layerpool simulate` | Commit | Result |
| --- | --- | --- |
| noise | 3fd8cc8 | 92%; **one move at 88 s** (goal: none after 60 s) |
| busy-afternoon | 3fd8cc8 | First token after **8.5 s** at the median (goal: 7 s) and 21 s at p99; median gap 0.33 s; pause 1.6 s |
| crash-cold | 3fd8cc8 | 83% after the crash; pause 2.1 s. Its selectors name only two desktops, so it needs no replay. |
| conversations, against `--no-prefix-reuse` | 53b733b | **2.7 times** the tokens/s (goal: 3); first token after 2.7 s at the median; pause 1.9 s |

Two cases are far from their goals:

- With `--standby-mode off`, render stays at **60%**: the throttled desktop is the only source of its caches.
- If every holder of twelve layers is lost at peak load, half of the streams resume after **259 s**, and 9% not within **555 s**
  (goals: 80 s and 260 s). [journal/routes.md](routes.md#a-replay) has the causes.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### The score

A plan's score is its predicted throughput at the measured load: the recent peak of the streams, and the prompt tokens per
generated token. The prediction counts each node's time on both routes, each link, the latency of each stage, and the waits
between several decode stages of one node. Each second of a chunk's way through the prompt route counts as 3 ms of the token gap. At light load
that selects short routes over the fastest nodes. Prices lower the score:

| Price | For |
| --- | --- |
| Delay | Transfers of 50 s halve a plan's gain, or 20 s while a node with a throttle or a full port decodes. A quick plan thus comes before the best one. |
| Moves and copies | Each layer that changes owner, most of all to a throttled node, and each second of transfers. A transfer in progress has a credit, so that a new target keeps it. |
| Memory | Cache that does not fit, second copies that do not fit or must move, and too little room for a failover's weights or the standbys' traffic |
| Leaving nodes | Each layer on a drained or paused node, and each second until its new owner is ready: 0.3% at the node's timeout, and far less before |

While a throttled node decodes, a few streams share one microbatch if that is faster: it uses less of the node's CPU quota, and waits for no other microbatch.
