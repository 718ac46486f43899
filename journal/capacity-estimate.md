# The capacity estimate

## Problem

A dense 70B model gives one user about 1.5 tokens/s on office desktops, and nothing said so before its download. The goal was an estimate within 25%, with no second model of the pool.
[The manual](../docs/choosing-a-model.md#accuracy) has the final figures, from the [last section](#after-the-new-scheduler).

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

The manual's former rows (`git show b1cbf4b1:docs/choosing-a-model.md`) for `--input-type BF16`, for 135M on three threads and for 1.7B on three workers were measured after the last change of the formulas. The first of them asked a pool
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

## After the new scheduler

Four runs with a warm-up of two minutes. Three pools ended without a prompt route, while the estimate's search always chose one, for 1% to 5% of the planner's score. The route hardly changes the throughput,
but it moves time from the token gap to the first token. So the estimate now assumes one route below a gain of 5%. **That threshold is fitted to these runs.** Why the pools chose otherwise was not traced.

| Run | A stream's speed | Throughput | First token | The new rule with a probe after the run |
| --- | --- | --- | --- | --- |
| 135M, two workers | 1.32, then 1.03 | 1.09, then 1.02 | 2.46, then 1.15 | 1.14, 1.12, 1.08 |
| 360M `int8`, two | 1.27, then 1.03 | 1.30, then 1.18 | 0.73, then 0.42 | 1.19, 1.35, 0.40 |
| 1.7B `int4`, two, with a prompt route | 1.19, unchanged | 1.21, unchanged | 0.85, unchanged | 1.04, 1.14, 0.54 |
| 1.7B `int4`, three, with speculation | 1.73, then 1.25 | 1.37, then 1.22 | 1.79, then 0.97 | 1.09, 1.05, 1.24 |

The throughput is always too high. With two workers, the coordinator and the client took 10% of their cores, which explains about half of that, so no constant was fitted.
The fourth pool needed 100 s to settle: 32, 38, 41, 42, 45 and then 52 tokens/s in periods of 20 s.

Three runs with new loads were to confirm the rule, and **did not**. The load average rose to 66, and another program was seen on a worker's core, at a higher priority. In the first, one row's probe went from 1.8 to 4.8 ms, and the throughput
fell from 41 to 24 tokens/s in mid-run. The ratios were 2.20, 2.21 and 0.44 (1.7B); 1.47, 1.41 and 0.88 (135M); and 1.48, 1.72 and 0.20 (360M). All three pools ended with a prompt route, and had speculation on. They need repeating on reserved cores.
