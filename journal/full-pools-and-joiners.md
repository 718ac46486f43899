# What the planner still loses on random days

**Problem.** Fourteen simulated days of 8 to 16 desktops had a median of 89.1% of the ceiling, and the goal is 95%. The last changes to the planner had no proven gain
([reachable-targets.md](reachable-targets.md)). This entry has the attribution, six kept changes, and more failures. **The kept changes gain about 1.3 points, in the fluid model only.**

## Instruments

| Instrument | Cost | Use |
| --- | --- | --- |
| Simulated days, with the planner's snapshot saved every 2 s | 6 to 27 minutes each | Finding causes. A comparison of two builds needs far more runs than there was time for. |
| The fluid model of reachable-targets.md, with an origin, and admission limited by the cache's capacity | 30 to 90 s a day | Paired comparisons; the standard error of 9 to 12 days is about 0.3 points |
| First plans for a known load, evaluated in its queue model | 1 s each | The cost model and the search |

The fluid model is pessimistic: days 1014 and 1023 have 94 and 91% in it, and 103 and 97% in the simulator. It assumes that copies slow a decode owner by 10% of their share of its link (18% for the first change).
A regression on the simulated days could not confirm that, because bursts of prompts lengthen the gap and slow the copies at once.

## Where the points go

| Cause | Evidence |
| --- | --- |
| The pool's size and memory | Two simulated days of 24 and 20 desktops with room have 103 and 97%. Most days under 88% have eight desktops, or little memory. |
| A joiner's first layer | 262 s after its start on day 1030, and about 220 s for its first decode layer on day 1015. Its weights came from decode owners at 17 MB/s, behind its caches, while the origin was idle. The workers' downloads have changed since. |
| A target that waits for memory | On ten days with little memory, its predicted gain was 3.6 points of the day while some of its moves had no memory, and 3.3 while all were copying (fluid). |
| Standbys that change places | One slowdown on day 1056 moved over 25 caches. The throttled desktop lost those of eight of its own layers, and took over 40 s to get its share back. |
| A throttled desktop that keeps decode layers | 2 points on a mixed set of days, and 4 with little memory (fluid) |
| The first plan | At most 1 point: the best of all start plans by the queue model has 104.1%, and the selected one 103.1%, on 24 pools. |
| Cutovers | Nothing: about 0.03 s of throughput each, over 121 planned ones, simulated and at real size. |
| The prices of transfers | Little. In `evening.toml`, a receiver's measured rate was 0.98 of the predicted one at the median, and 0.67 to 1.15 in four of five intervals. Before copies adapted their rate, it was 0.74 to 0.83. |
| The cost model | Over 164 simulated intervals, its error did not depend on stage counts, shared nodes or the prompt ratio. It is 8 ± 3% too pessimistic while a throttled desktop decodes. |
| The pauses of 18 and 25 s on days 1048 and 1054 | Standbys had the cache of a lost layer, but not its weights. The leader now fetches those urgently. |

## Kept

| Change | Gain by itself, in points (fluid) | Cost |
| --- | --- | --- |
| A throttled node's copies are made again only in memory that no other layer needs | 0.7 ± 0.3 on nine days | In a full pool, more of its layers have no fast standby |
| The replacement of a copy on a target's receiver has the target's urgency | 0.4 ± 0.2 on eleven days, most with little memory | It goes before the repair of missing copies |
| If four layers have no room for a second copy anyway, a gain of 2.5% evicts copies | 0.6 ± 0.3 together with the previous row | None seen: 14.1 layers had one copy on average, against 14.5 |
| A step's unready layer costs more than any lack of memory | Not measured. With equal prices, one day stayed at 29% for 240 s, in a fluid model whose cache could exceed the capacity. | |
| The typical link's rate is its average, not its lowest value of two minutes | Not measured. Simulated plans had counted on 5.1 to 6.6 of 7.4 MB/s in their first minute. | Real hops may be predicted too short |
| A leaving node's layer has a price for each second of its transfers | Searched again on two saved snapshots of the simulated `evening.toml`, the overdue desktop's layers wait 11 and 7 s instead of 71 and 61 s. Six days change by -0.3 ± 0.4. | Those plans are 8 to 11% slower until later moves. Both figures are of a price that grew with the cube of the elapsed share of the timeout. That gave up 14% at 55 s already, so it now grows with the sixth power, which was not run. |

## Failed

| Attempt | Result, in points |
| --- | --- |
| The true prompt ratio, as an oracle | -0.3 ± 0.4, so no better estimator can gain. A first plan loses 2.4 with a ratio that is 30% too high, but steps repair that. |
| A horizon that grows to 300 s without a disturbance | 0.0 on nine days |
| Cheaper copies (a third of the price) with half the margins | -0.5 ± 0.4 |
| Idle nodes fetch the layers of the plan that would be best if they were ready, whatever the target (the commit "Let idle nodes fetch their layers whatever the target") | -0.3 ± 0.4. A joiner of a large pool is worth only 2 to 3% once it has its whole share, and events still changed its layers. |
| A throttled node's copies are made again only once no layer moves | -0.1 ± 0.4 |
| A first plan with room for the nominal cache, even at the expense of the standbys' weights | -1.9 ± 0.8 on ten days with little memory. It left desktops unused, as room for second copies. |
| Eviction from a gain of 20% instead of 50% | -0.1, and one crash paused for 18 s instead of 8 s |
| A hop of 5 ms in the planner, where the true one takes 8 ms and the planner assumes 2 | -0.2 ± 0.3 on ten first plans, so the scheduler's measured hops are not passed on |
| `contention_ratio` 0.8, `queued_prompt_count` 1, a doubled `prompt_stage_price`, four times the steps | -0.6, +0.2, -0.6 and 0.0, each ± 0.3 to 0.5, on 20 first plans |
| A horizon that shrinks towards a drain's timeout | In the simulated `evening.toml`, two desktops still had two layers each 120 and 90 s after their drains, and streams paused for 12.7 s when they were switched off. The horizon counts only the longest transfer, so a layer with a ready standby gained nothing. |

## What stands in the way

- **`evening.toml` is bound by the joiners' ports.** Its target, at 97% in the queue model, needs 228 s of them, and no other start plan led to a better one. The gain also comes late, since the busiest
  of 16 desktops sets the rate: the simulated pool had 76 to 88% of the new ceiling from 15 to 210 s after the last join, and 83% over the run. No 30 s fell below the rate before the joins; 180 s after the last one, it was 17% higher, where the ceiling is 42% higher.
- **`busy-floor.toml` is bound by ports in one pipeline.** A prompt owner sends each entry to two nodes, so it can take three layers, and the route has 30 to 37 stages at any weight of the first token. Two pipelines need 16.
- **`many-slow-ports.toml`:** one pipeline cannot use a port of 100 Mb/s, and reaches 85% without them (queue model). The ceiling has two pipelines.
- **Cycles of full nodes** are worth little. On ten days with little memory, a search without memory reservations found plans that are 0.7 points better. The pool of six in
  `test_layers_shift_through_full_nodes_after_a_slowdown` would need about twelve transfers through the throttled node for 8%. That was not built.
- **A drained owner whose standby is drained too.** In one of two fluid runs of `evening.toml`, two such layers had no other copy after 60 s, and the crash caused a replay. That model lacks the leader's priority for such copies.
- **Noise.** Ten of `noise.toml`'s desktops had one cutover in 300 s, after a change of the load estimate, and 99% of the ceiling (simulated).
