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
fell from 41 to 24 tokens/s in mid-run. The ratios were 2.20, 2.21 and 0.44 (1.7B); 1.47, 1.41 and 0.88 (135M); and 1.48, 1.72 and 0.20 (360M). All three pools ended with a prompt route, and had speculation on. On reserved cores, with 3ba1bf1f and new loads, the throughput's ratios were 1.09 (1.7B `int4`), 1.22 (135M) and **1.45** (360M `int8`),
and those of the first token **0.33, 0.65 and 0.73**. For one stream they were 0.97 to 1.16, and 0.62 to 0.85. So the throughput is within 25% in five of six cases, and the first token in two. The cause was not traced.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### How the estimate is made

1. Each worker times a layer of the model's shape with its own kernels, threads and CPU limit: 1 to 128 tokens, attention and sampling.
   The weights are zeros in 40 MB of memory. A pseudorandom router spreads tokens evenly over any experts.
2. The command runs the planner's division, search and cost model on those times, and on the workers' memory and links.
3. The scheduler's budgets give the number of requests that wait for a first token.

The pool keeps serving. A worker times the layer between its jobs, in slices of 3 ms, or up to 40 ms for sampling, and takes at most a tenth of its time from them.
It needs 125 MB below its memory limit. During the 15 to 27 s for a 70B model, a busy worker's mean token gap rose by 7% to 23%, and its longest gap by about 80 ms.

### Accuracy

Each cell is the estimate over the value measured in one run, after two minutes under load. The goal is 0.75 to 1.25, and bold values miss it. Each worker has one virtual Zen 5 core,
whose speed varied by half with other load on the machine. With two workers, the coordinator took a tenth of their cores. There was no steal time.

```sh
python benchmarks/estimate_accuracy.py 1.7B-int4 --workers 0 1 2 --other-cores 3 --streams 8 --prompt-tokens 100 --output-tokens 50
```

| SmolLM2; workers; load | One stream's speed | Its first token | Throughput | A stream's speed under load | First token under load |
| --- | --- | --- | --- | --- | --- |
| 135M BF16; two; 16 x (128 + 64) | 1.02 | 1.15 | 1.02 | 1.03 | 1.15 |
| 360M `int8`; two; 8 x (128 + 64) | 1.04 | **1.34** | 1.18 | 1.03 | **0.42** |
| 1.7B `int4`; two; 12 x (80 + 80) | 1.25 | 0.75 | 1.21 | 1.19 | 0.85 |
| 1.7B `int4`; three, with speculation; 8 x (100 + 50) | **1.49** | **0.71** | 1.22 | 1.25 | 0.97 |

**One rule of the estimate was fitted to these four runs, and no undisturbed run has confirmed it.** In three later runs, other programs competed for the workers' cores at times.
The throughput's ratio was then **1.4** to **2.2**, and that of the first token **0.2** to 0.9.

In the first minute after a rise of the load, a pool delivered 71% to 96% of its later throughput. No model above 1.7B has been run.
A generated mixture of experts on one worker had ratios of 0.80 to **1.37**, with an earlier scheduler. The table of shapes is from that time too, and has float16 attention.

The estimate is of a settled pool. It omits slowdowns, failures and the coordinators' CPU limit.
It is too high for a processor with much more than 40 MB of last-level cache, which holds the timed weights.

### Synthetic costs

The benchmarks use a synthetic model with the sizes of a 70B model in BF16, and far cheaper layers. Their shares of the ceiling describe the pool.
**Their tokens per second describe no real model.**

| One layer, milliseconds | 1 row | 16 rows | Each 1,000 attended tokens of a decode |
| --- | --- | --- | --- |
| Synthetic, at speed 1 | 1.6 | 2.9 | 0.015 |
| 70B, `int4`, AVX-512 | 23 | 70 | 1.0 |
| 70B, `int4`, AVX2 | 24 | 165 | 1.3 |
| 70B, BF16, AVX-512 | 81 | 199 | 1.0 |
| 235B with 22B active, `int4`, AVX2 | 10 | 104 | 1.3 |

The real layers ran on one virtual Zen 5 core. With three such cores for speed 1, the 70B model's 16 rows cost 8 to 23 times as much as the synthetic ones.
`benchmarks/scenarios/measured-costs.toml` has the costs of the second row on three cores.
