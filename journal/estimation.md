# Speed estimates for real kernels

## Problem

68d515b compared every sample with one linear cost, the median of the probes. A real kernel is limited by
memory bandwidth on few tokens and by arithmetic on many, and four threads gain 1.6 times on the first and
3 times on the second (SmolLM2-1.7B). So a change of the batch size looked like a change of speed:
workers with 4, 1 and 1 threads had 13 cutovers in 102 s. With two routes it is worse, because some nodes
see only small microbatches and others only large ones.

## Decisions

- Samples are compared within size classes of a factor of 2. A node's history in a class is its baseline for
  slowdowns. The median over the nodes in a class is the common error of the probes, and only the
  remainder is the node's own speed. Nodes that share no class are thus compared by their probes.
- `layer_s` is taken at the pipeline's mix of sizes, not at the node's own. Its own would be more exact for
  its present stage, but would change with every move between the routes.
- The first and the last layer are left out of a node's speed: sampling depends on the requests.
- After 0.1 s of lost time the node is probed. A probe keeps the thread busy, so it shows a quota that a
  light load hardly reaches.
- A common slowdown is applied only beyond 25%. Dividing by the median at all times would drift against idle
  nodes, because the averages follow means; this was rejected on paper.
- On separate 2-core machines, decode nodes ran at 51 to 66% for some seconds during their own copies, and
  each such alarm moved 35 to 65 layers. A slowdown below 2.3 times therefore needs 1.5 s of lost time and a
  probe. This was not measured there again, and one alarm at 36% would remain.
- A severe slowdown that no probe confirms is restored once, and then averaged in, instead of flapping.
- The probe uses elapsed time when the thread clock has ticks. With ticks of 15.6 ms, its CPU times gave
  0.002 ms for a layer of 4.7 ms; now it is within 2%. Layer factors are not learned from such clocks.

## Measurements

`KernelFeed` in tests/planner/test_estimation.py: equal nodes, with a kernel of `max(4 ms, 0.7 x the probe's cost)`.

| Case | 68d515b's estimator | Now |
| --- | --- | --- |
| Estimate of a node with 256 tokens, over one with 4 | 0.33 | 1.00 |
| Events when one of five nodes goes through six sizes | 6 | 0 |
| Detection of a 30% quota: busy, 4 tokens | 1.0 s | 0.8 s |
| The same with 256 tokens, whose chunks are reported at their end | 1.2 s | 1.2 s |
| The same at a quarter of the load | 1.9 s | 1.0 s |
| Events in 300 s at a slowdown of 1.8 that probes cannot see | 9 | 0 |

With the synthetic model, whose cost is linear, nothing changes: in the simulator, small-render reached
96.3% of the ceiling against 96.7%, and six nodes with four streams and a throttle 91.1% against 91.0%.

## SmolLM2-1.7B on 4, 1 and 1 threads

`python -m benchmarks.uneven_threads`, on 32 shared cores with a load average of 24 to 66 from other work.

Tokens/s in one window of 25 s each, on 53780ed, before moderate slowdowns needed a probe:

| Streams | All three | 4 + 1 threads | 4 threads | All three over the best |
| --- | --- | --- | --- | --- |
| 1 | 13.0 | 17.5 | 18.0 | 72% |
| 16 | 87.0 | 87.6 | 73.0 | 99% |
| 64 | 118.8 | 79.7 | 93.7 | 100% |

At one stream all three windows had the same decode route, the 4-thread worker alone, so that difference is
the machine's. At a constant 16 streams, minutes 1 to 11 had six cutovers where the goal is none. All were
slowdowns and recoveries of the 4-thread worker, at a load average of 34 to 44; the last three minutes, below
30, had none.

Two earlier runs were worse. In one, all three reached 99%, 71% and 54% of the best subset, the last two with the
4-thread worker degraded. The other was stopped at a load average of 66: the probes of that worker got 22 to 49% of a
core, and those of single threads as little as 38%. So the slowdowns were real, and this machine cannot
confirm either goal. The benchmark needs six idle cores.

Pinning alone did not give it those: other processes still ran there, and the workers' threads waited for 23 to 77% of their running time.
`SCHED_IDLE` on the others did not help, because the kernel's autogroups divide a core by session first.

On six reserved cores ([figures](#uneven-workers)), the result was 100%, 90% and 100%, and one cutover at 62 s.

- All windows at 16 streams had the same decode route. They differ by the machine's memory bandwidth, and by the pushes to standbys: the 4-thread worker's event loop used 12% of a core.
- When the drained workers returned, the planner gave one of them five decode layers in four cutovers, for a predicted gain of 44%. That minute
  had 86 tokens/s, against 113 afterwards. The worker was then degraded to 33%, which was the late cutover. Its event loop and its copies
  share its only core with the compute thread, which probably caused that slowdown; the other load was not on that core.
- The benchmark's prompts have 16 tokens, so they never take the prompt route. The planner counts them as if they did, and keeps that idle route.

## A throttled node after a change of leader

In a simulation of four pipelines, a new leader declared a throttled node recovered after 6 s, and gave it 12 layers. Streams
then paused for up to 3.3 s, and the long average needed 18 s to take the layers back. The stored state had the healthy
probe's total, but the new leader took the worker's newest probe, a throttled one, as its reference. It now scales that
reference to the stored total.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Uneven workers

The 1.7B model in BF16 on workers with 4, 1 and 1 threads, each on reserved cores. One window of 20 s for each figure.

```sh
python -m benchmarks.uneven_threads bf16 --window-s 20 --cores 26 27 28 29 30 31
```

| Streams | All three, tokens per second | 4 + 1 threads | 4 threads | All three over the best (goal: 95%) |
| --- | --- | --- | --- | --- |
| 1 | 18.0 | 16.1 | 17.2 | 100% |
| 16 | 101.5 | 91.8 | 112.4 | **90%** |
| 64 | 128.5 | 106.2 | 115.9 | 100% |

At 16 streams, all three configurations have the same decode route. Under a constant 16 streams, all three workers
settle at 112 to 122 tokens per second, with **one** move after the first minute (goal: none).
