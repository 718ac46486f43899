# Tuning the any-layer planner

The first version (any-layer-planner.md) did not beat the planner of 92e4259. This entry has the changes with which it returned,
and their evidence. Only the random days 0 to 99 were used for tuning. preemption.md has the later changes, and figures-0.3.0.md the figures.

## Method

- **Full simulation**, on one set of days for each comparison. Differences are paired by day, in points of `work_ratio`, with their standard error.
- **A fluid model** of the links around the real planner, for 32 days. It has no requests and no scheduler, so a day takes seconds.
  It was a scratch tool and is not in the repository. Its base is about 80%.

The calibration requests of the warm-up now have the scenario's share of prompt tokens, so that the first plan is made for the real load.
That changes the days by -0.5 ± 1. The former planner was measured again with it. The first version's wait for a settled plan is gone.

## Kept

| Change | Evidence |
| --- | --- |
| A hop costs 1 ms and half a round trip, not 2 ms and one and a half | About +8 before the first event |
| The scheduler's weight on latency is deleted | +3.7 ± 1.5 before the first event; a weight of 0.9 gives -1 |
| A stage's price of 0.0035 and a contention ratio of 0.2, against 0.001 | +1.2 ± 1.5, which is within the noise. Real processes fragment at the lower price. |
| The price of a layer with one copy is capped | Day 13 from 65 to 85% before the first event |
| Only decode copies are evicted | 25% less time with one copy (fluid) |
| A drain's price rises over 70 s | +0.5 (fluid). The draining node computes meanwhile, which favours the score slightly. |
| A horizon of 800 s | Equal to 200 s on the days; a joiner gets layers only with it |
| Long decode jobs are sliced | The pause of a throttled owner of many layers falls from 3.4 to 1.9 s, in one test |
| The cache capacity counts nodes that own only prompt layers correctly; copy rates include the standbys' traffic | Defects |
| A recovered node keeps its caches | On real processes it had to copy them all again. Not measured there since. |

The changes up to the middle of this work gave +5 in the mean and +2 at the median over 4d4beea on the tuning days.

## Rejected

| Change | Effect |
| --- | --- |
| One route only | -3.9 (fluid) |
| Five times the search steps | 0 (fluid) |
| Two copies only | -0.9 at the median, and more replays (fluid) |
| No evictions | -0.9 (fluid) |
| New third copies under load (21631d8) | office-day at 82% on real processes, with other work beside it |
| Leaving the time that prompts block out of a node's speed | Within the noise, and a test of one victim fails |
| Other repair shares, margins, costs of standbys, and prices for the prompt cache and for concentration | Within the noise (fluid) |

## What limits it

- **Transfers.** With instant transfers the fluid model gains 9 points. Full disks give 1.1, so the caches are the cost, not the weights.
  A longer search gains nothing.
- **Prefill.** A token gap is kept under 0.78 s, so that a slowdown to 30% pauses no stream for 3 s. On days with long prompts
  this caps the prefill rate, and first tokens take over 120 s.
- **Link rates are underestimated** on real processes: 5.7 of 7.8 MB/s at scale 16. Moves then look dearer than they are.
- The planner has about 50 parameters, and not every one has its own measurement.
