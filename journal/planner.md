# Planner: objective, estimation, moves and pipeline size

All figures come from the fluid model (`python -m benchmarks.planner_model REPORT`), not from real
processes. It has no queues and no software overhead. A layer's weights and its cache take about
20 s each at the urgent rate and twice that in the background, and bulk transfers cost up to 5% of
throughput. Its ceiling is the best of 12 node orders: 559 tokens/s for steady.toml, against 556
from the reference optimizer. Ranges are over seeds or victims: median (least..most).

## Objective

A min-max partition ignores latency. Each microbatch pays a fixed cost per layer, so the cycle time
is about `batch_s * total + work_s * bottleneck`, and on the 24-node pool a third of it comes from
the sum over the stages. The planner minimizes the cycle time at a nominal peak load, which has a
closed form. For a fixed limit on the slowest stage the rest is additive, so one vectorized dynamic
program solves 12 limits at once. A test holds it within 3% of brute force. As a result, a node that
is too slow, or behind a slow link, owns nothing without a special rule.

Transfers enter as a penalty per missing copy, convex per node because a node copies one layer at a
time. That is the payback test. Its size matters little: office-day gave 0.867 with a penalty of
0.1 and of 0.04 for the whole model.

## Estimation

- Layer factors come from ratios within a stage. A single-layer stage at either end has no ratio,
  so its probe prices the embedding or the head.
- One scale, the median over the nodes, absorbs what is common to all of them.
- CUSUM on lost time finds a 30% node in 0.6 to 0.9 s. Only probes raise a degraded estimate.
- **Failure:** the first speed average closed before the last layer's factor was known. Its owner
  looked 1.5 times slower, and steady.toml made a false move for "32%" after 2 s. Learning the first
  factor from 5 samples, and making no routine move before the first calibration, took steady.toml
  from 0.980 (0.959..0.985) with 80 GB of transfers to 0.987 with none. Standbys were no longer
  placed again every minute in that run either, so the transfer figure is for both changes.
- **Failure:** with 20% noise, a node's own variance is too uncertain in its first 20 s, and 1 seed
  of 8 flagged a healthy node. A slowdown must now also exceed 6 deviations of the pool's noise.

## When to move

The plan made from probes is revised after 5, 14 and 40 s of samples. The last revision uses only
standbys, because a background copy used to complete a move as late as 92 s into noise.toml. Later
moves need 2% plus 0.9 deviations. With 0.6 deviations, 1 seed of 8 made an 8.4% move at 277 s.
With both noise thresholds, the last move in 12 seeds was at 25 s.
For 240 s after a fault or a join, gains from about 1% are pursued.

**Wrong guess:** aiming straight at the best plan. A distant plan pays only when its last copy
arrives, and a rejoined fast node still owned nothing after 150 s. The planner now prefers a plan
with at most one or two copies per node if it has 40% of the gain, and may move a spare node next to
the slowest stage. Together with making every target transfer urgent, crash.toml went from 0.856 to
0.885 (worst seed: 0.840 to 0.806), and office-day did not change (0.870 to 0.867).

## Results

| Scenario (3 seeds; office-day 6) | Share of the ceiling | Longest halt |
| --- | --- | --- |
| steady | 0.987 (0.986..0.987), no moves | none |
| noise | 0.868 (0.855..0.871); the ceiling has no noise | 0.1 s |
| render | 0.958 (0.949..0.961) | 0.1 s |
| crash (workers only) | 0.879 (0.855..0.885) | 0.9 s |
| office-day | 0.885 (0.848..0.893) | 0.9 s |
| real-size | 0.584; its crash needs a replay (see standby-placement.md) | over 150 s |

The table predates the two noise thresholds above, and the stricter model and deeper standbys of
"Overlapping faults" in standby-placement.md, which has the current figures.
crash-cold.toml needed no replay in the model,
because standbys covered the nodes that its selectors name. Killing four adjacent nodes (15 layers)
took 180 s until the weights were there, and 342 s of replay. The origin's link is the only source
of layers whose copies all died. Not tried: a third, distant copy of the weights.

CPU time: `decide` takes 0.05 ms when nothing changed, up to 28 ms for a re-plan and up to 45 ms for
the first plan. `plan_pool` takes 5 ms for 300 new nodes and 0.7 ms when nothing changed.

## Pipeline size

| Pool | Pipelines | Tokens/s | Share of the new ceiling after a crash | Crashes over 10 s to 80% |
| --- | --- | --- | --- | --- |
| 300 nodes | 12 | 6,576 | 0.96 (0.89..0.98) | 0 of 25 |
| 300 nodes | **18** | 7,100 | 0.94 (0.87..0.98) | 0 of 17 |
| 300 nodes | 25 | 7,289 | 0.91 (0.66..0.99) | 2 of 12 |
| 300 nodes | 37 | 7,342 | 0.82 (0..0.89) | 3 of 8 |
| 24 nodes | **1** | 553 | 0.96 (0.88..0.97) | 0 of 24 |
| 24 nodes | 2 | 580 | 0.74 (0.36..0.87) | 8 of 12 |
| 24 nodes | 3 | 579 | 0.74 (0.53..0.92) | 5 of 8 |

Crashes were run for each node of one pipeline, against that pipeline's own ceiling. The first guess
was 12 nodes per pipeline, for its throughput. A stage of such a pipeline is twice as long, and
32 GB neighbours cannot hold half of it. The default is 16: 96% of the 300-node ceiling of 7,395,
and one pipeline for 24 nodes.

## A degraded node's estimate

Probes of a throttled node vary with its transfers. Each change was an event, which replaced the target and
abandoned its transfers: four of the 20 cutovers in one run of office-day.toml named such a change. It is no event
now, so a running target is kept. A node also probes faster without layers than it runs with them, and at real
size it was given a layer and lost it again twice. After samples have contradicted a degraded estimate, probes
therefore do not raise it for 60 s. The fluid model has exact probes and cannot show a gain (0.913, against 0.914);
neither change was measured alone on real processes.

## A false move in noise

One run of noise.toml moved five layers at 200 s for a predicted gain of 18%, and gained nothing. No node's speed
or link had changed, but the predicted gap had jumped by that much, which leaves a layer factor as the cause; factors
are not logged. A factor is a ratio within one stage, so it says how the stage's time divides. Raising it also raised
the stage's predicted total, until the node's long average followed. The node's estimate is now rescaled at once.
The next run moved nothing, which is weak evidence for so rare a case; a unit test reproduces the mechanism.

## One or two pipelines, on real processes

| Tokens/s and longest pause | One pipeline | Two (one run each) |
| --- | --- | --- |
| render.toml | 470, 2.0 s | 495, 1.9 s |
| office-day.toml | 436 to 446, at most 2.5 s | 455, 4.6 s |

Two pipelines gain 2 to 5%, but three of office-day's slowdowns paused them for over 3 s. The default stays one.

## The slow first plan

A profile showed that 52 of the first plan's 63 ms were the import of `numpy.ma`, which the first `numpy.median` triggers.
The planner now uses `statistics.median`.
