# Targets that are reached

**Problem.** On random days the pool delivered about 85% of its ceiling. Traces showed targets that were replaced before their transfers ended,
finished transfers that waited up to 8 s for a search, and joiners that fetched many layers before they computed one. The aim was 95%. It was not reached.

## Where the loss is

A simulated day takes 4 to 20 minutes, so most options were compared in a fluid model: the real planner, with links that share their rate among the
transfers and a queue model of the routes. It is not in the repository. One day differs by about 3 points between similar builds in it too.

| Loss with the planner of 0.4.0, fluid model | Points of the ceiling |
| --- | --- |
| The target itself is below the ceiling (whole layers, hops, second copies) | 4.5 |
| Copies delay the activations; standbys are about half of their bytes | 4 |
| Decode layers on a throttled node | 3.5, now 1.2 |
| Waiting for the target's transfers | 2.4 |
| Detection and stalls | 1.5 |

In healthy simulated intervals the prediction is within about 5 points of the delivery. It is 10 to 15 points too low for shared plans with many prompts.
Intervals in which copies saturate a port deliver 10 to 18% less than predicted.

## Changes

- The end of a transfer starts a search for a step, and a step towards the target needs a gain of only 0.3%.
- Transfers are ordered by the relief of a busy node for each missing byte.
- A started move has a credit, and a pending target is replaced only by one that gains the full margin.
- New start plans give a joiner prompt layers of the busiest nodes, which need no cache.
- Waits between a node's decode stages count by its share of decode work, and a throttled node's traffic has a cost of its own.
- A delay discounts the gain by `horizon / (horizon + delay)`, since another target follows. The earlier price of the delay's logarithm did not depend on the gain.

| Simulated day, one run each | Before | With the first four changes | With all five | Longest pause, before and with all five |
| --- | --- | --- | --- | --- |
| 1015 | 84.3% | 86.1% | 87.5% | 4.8 and 4.5 s |
| 1016 | 84.2% | 84.3% | | |
| 1020 | 87.4% | 91.3% | 100% | 8.9 and 5.7 s |
| 1022 | 93.3% | 94.3% | 98.3% | 1.2 and 1.7 s |
| 1030 | 80.9% | 88.4% | 92.2% | 4.0 and 8.0 s |
| 1037 | 85.2% | 86.0% | 87.8% | 1.9 and 1.7 s |
| 1055 | 83.9% | 86.6% | 96.5% | 8.7 and 6.1 s |
| 1056 | 83.1% | 83.7% | 87.7% | 4.5 and 2.4 s |

Both later columns include concurrent changes to copies and scheduling.
**The planner's own share of the gain is not shown.** In the fluid model, these changes alone gain 0.3 ± 0.8 points on 12 days: further copies offset what the throttled nodes no longer lose.
The discount changed four days by -1.5, -0.6, 0.7 and 1.2 points there, and `evening.toml` from 75.4 to 77.4%.

With the first four changes, the simulated `evening.toml` reached 74%. Its drains had not ended when the desktops were switched off, and the replay paused streams for 61 s.

## Attempts that failed

| Attempt | Result |
| --- | --- |
| A shorter horizon with a higher price of copies | Mixed over the days |
| Another estimator of the prompt ratio | On recorded loads its error fell only from 0.25 to 0.18, or the warm-up biased it. Not changed. |
| No price for missing second copies | Plans gain 1.2 points, but crashes replay. Rejected. |
| `contention_ratio` 0.8 | Static plans gain 1.2 ± 0.5 points. Not confirmed in the simulator; it stays at 0.5. |
| A margin of 0.3% for every step | Noise then selected steps. It now applies only to the target's moves. |

## What stands in the way

No single loss exceeds 4.5 points, and they trade against each other: a better target needs more copies, and the copies cost what it gains.
Searches from different starts end up to 4 points apart, so a longer search and cheaper standby copies are the next candidates.
