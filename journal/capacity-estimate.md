# The capacity estimate

## Problem

A dense 70B model gives one user about 1.5 tokens/s on office desktops, and nothing said so before its download. The goal was an estimate within 25%, with no second model of the pool.
[The manual](../docs/choosing-a-model.md#accuracy) has the final figures.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where do speeds come from? | Each worker times a layer of the candidate's shape | Scaling the running model's probes: a synthetic model's say nothing about a processor, and AVX2 takes 1.05 times AVX-512's time for one row but 2.4 times for 16 |
| On which thread? | The compute thread, between jobs, with a tenth of its time | A second thread would compete with the jobs, and would ignore `cpu_fraction` |
| Where does the search run? | In the command: 6 to 11 s of CPU for 24 desktops | In a coordinator, where it would delay commits |
| Experts | Timed with a pseudorandom router, for up to 128 tokens | A formula for the experts that a microbatch reads |

## Changes, each measured alone

Ratios are the estimate over the measurement.

| Change | Before | After |
| --- | --- | --- |
| The first token under load from a birth-death process over the scheduler's budgets, not the idle route's time | 0.16 on a simulated pool | 0.45 to 1.20 on twelve |
| The same against Little's law on the decode rate, for plans with a prompt route | 0.40, 0.87, 0.92, 2.26 | 0.77, 0.53, 0.45, 0.93: a narrower range, but always too early |
| The prompt route's share from each state's decode budget, not the planner's mean | 0.47, 0.45, 0.81, 0.74, 0.75 | 0.53, 0.45, 0.93, 0.77, 0.83 |
| The fixed cost from a secant that starts at one token, not the tangent. A dense layer's curve is flat up to 4 rows, so the tangent at 18 had no fixed cost. | A stream's speed under load: 1.38, 1.49, 1.27 | 1.21, 1.24, 1.04 |
| That secant for experts too, as the running pool's probes have it | First token: 0.53, 0.53; a stream's speed: 0.97, 0.96 | 0.99, 1.01; 1.20, 1.20 |
| Attention timed on a layer of width 32, not as the difference of two whole layers | 0.06 and 3.9 microseconds a token for the same heads | 0.87 and 1.03 |
| The CPU share over the whole probe, jobs included. The event loop runs right after a job, which is when the probe computes. | One row on a busy worker: 45 and 79 ms (idle: 22 to 28) | 37 and 28 ms |
| 60 ms for each request, **fitted** to the residuals of 135M, 360M `int8` and the generated experts | One stream's first token: 0.65 to 0.97 | 0.76 to 1.20 |
| 1.3 ms for each job, [as traced](single-stream.md), instead of a longer hop | Throughput of 135M: 1.57, 1.34, 1.29 | 1.55, 1.30, 1.26 |

The manual's rows for `--input-type BF16`, for 135M on three threads and for 1.7B on three workers were measured after the last change of the formulas. The first of them asked a pool
that served a synthetic model. The other rows were used for tuning, and their estimates were recomputed from the saved probes.

## What stands in the way

- **The pool settles slowly.** After one stream, 12 streams of 1.7B on three workers got 49, 48 and then 89 tokens/s, against estimates of 93 to 99. Early on, the planner held one unthrottled
  worker to be degraded and left it 85% idle, and the decode time per token implied about 1.2 rows in a microbatch. One guess was wrong: that the pool's own probe reads cached weights, and so
  finds no fixed cost. With 40 MB of weights its fixed cost rose only from 1.06 to 1.17 ms, so that change was dropped.
- **A queue near saturation amplifies errors.** Where the throughput was 10% to 30% too high, the first token came up to twice as late as estimated.
- **The event loop takes 12% to 18% of a core** at 30 tokens/s. These workers had one core each, while the default leaves half of the cores free.
- **One stream's first token depends on the prompt route,** which differs between two searches, since it hardly changes their score.

## Runs that were discarded

Runs with 22% to 41% steal time; one beside another benchmark on its core; those in which the [busy loop](single-stream.md#wrong-turns) outranked the workers; and one in which the script pinned all workers to one core.
Two rounds of 360M `int8` with the coordinator on the worker's core were used for tuning only.
