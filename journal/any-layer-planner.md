# A planner for any layer on any node

## Problem

A node holds one run of layers, so its loss falls on one or two partners (plan-search.md). Workers, scheduler and leader now
accept several stages on a node, and prompt owners without a replica. This planner was meant to use both, and to replace that of 92e4259.

The first version is commit 4d4beea. It did not win on the random days, and it broke P4, so the next commit reverted it. This entry is
about that version. [planner-tuning.md](planner-tuning.md) and [planner-liveness.md](planner-liveness.md) have the changes with which it
returned. The last commit with the former planner is 9e6a071.

## Design

A plan is an array of node indexes by route and layer. One evaluator scores 96 plans at once: throughput, less the delay of the
transfers, less prices for memory. One annealing search finds a step without transfers, and then a target. Standbys are placed greedily,
layer by layer. It has about 3,300 lines, of which 1,200 are estimation and the division into pipelines. docs/planner.md of that commit describes it.

## Figures

Shares are `work_ratio`, one run each. **That commit's warm-up differs:** it waits up to 120 s at true cost, with unlimited links,
until the plan has settled. This favours the prototype, and was reverted with it. The figures of 92e4259 were not measured again.

| Simulated | 92e4259 | 4d4beea |
| --- | --- | --- |
| Random days 100 to 139; 109, 121 and 133 were lost with their machine | median 79%, worst 40% | median 77%, worst 39%; 92% before the first event; 8 days with a pause over 10 s; 6 with a first token over 120 s at p99 |
| office-day | 94 to 99% | 99% |
| evening | 53% | 64%; pause 2.0 s |
| one-copy, after the render | 64% | 69%; no recovery |
| render without standbys | 76% once the layers have left | 63% for the phase; recovery after 137 s |
| replay | all streams after 478 s | pause of 570 s, until the run's end |
| light | 89% (real processes) | 81%; no recovery |
| power-strip | 84%; pause 3.4 s | 90%; pause 19.6 s |
| noise | no move | 12 layers moved |

An earlier state (step 4 below) ran real-size.toml on 24 machines with the victim `layer:25`: 67% before the render, 75% after it
with recovery after 217 s, and 68% after the crash, against 88, 62 and 57%. The longest pause was 2.7 s, no living node was revoked, and all 393,228 compared tokens were exact.
Steal time confounds the run: 0.22 cores at the median, and 0.97 and 0.59 on two decode owners.
The plan had not settled when the warm-up ended, those two were often reported as slowed, and the routes had about 20 and 30 stages.
A first attempt failed: assignments changed so often before the first plan that the testbed's preloader filled the disks.

## Steps

Each step has several changes, measured on 5 to 14 of the days 0 to 39. One day varies by 5 points between similar parameters, and by 30 if it replays.

| Step | Change | Effect |
| --- | --- | --- |
| 1 | First version | Mean 67% over 22 days, six with a pause over 10 s. A model with constant transfer rates had predicted over 80%. |
| 2 | Standbys stay where they are; none are added on throttled nodes; four times the price for a missing second copy | +3.3 points |
| 3 | No new third copies under load; fewer urgent copies; fewer replication frames | +1.9 |
| 4 | Long chunks and a small repair share on throttled nodes; evictions for a throttled owner | +0.3 |
| 5 | Twice the price of a stage, and three times that of a standby's hop | +1.3; office-day from 90 to 96% |
| 6 | A standby's weights after all caches | No gain; two replays, one of them after an eviction |
| 7 | A queue of 20 s before prompts overflow to the decode route, from 64 streams on | +2.6 at the median of six days. Not tried with the present planner. |

Within the noise: a larger margin, a weight for contention, three times the search steps, a smaller or coarser window of urgent chunks,
more microbatches, memory reserved for failovers, and a horizon that shrinks with the gain.

## What limits it

- **Copies, not placements.** The planner's prediction was mostly within 10 points of the simulation, so the plans were the loss. Without
  a filled disk, a layer takes 15 to 40 s to reach a node. In pools of 8 to 16 nodes a victim owns 12 to 24 layers, and events overlap.
- **Scattering fragments.** After a failover the route has many one-layer stages on slow nodes, and full nodes cannot exchange layers.
- **Second copies are in the way.** Evicting one is quick, but a crash in the next minute costs a replay. Moving it first delays the plan.
- **Frames use a throttled node's quota.** One at 20% that followed 30 layers was measured at 4 to 7%.

## Its defects

- A recovery can stay in `loading` without any transfer, which breaks P4: `python -m tests.promises run DIR --seed 9205 --workers 6 --fault-count 40`,
  and `test_service_returns_after_random_faults` with seed 799, a drain, three kills and no standbys. The cause is not traced. The check first saw it
  after `claim_replicas` got a separate branch for recoveries.
- With disks of 20 MB/s, two of four drains did not end in 60 s (step 4); later runs had too few drains to tell.
- Four more tests of tests/planner fail. There is no comparison with an exhaustive search, and not every constant has its own measurement.
