# One stream: the pool against the bare backend

## Problem

One stream of SmolLM2-1.7B in `int4` got 0.64 of the bare backend's speed through a pool of one worker. The target was 0.9.

## Where a token's time goes

`benchmarks/single_stream.py` alternates the two on the same three cores, with the coordinator and the client on a fourth. Wrappers around the
functions below gave these medians over 195 tokens, in microseconds after the end of a job.

| Time | Event |
| --- | --- |
| 150 | The worker's event loop has the result |
| 470 | It has sent it |
| 730 | The leader has decoded it |
| 860 | It has committed the token |
| 1,100 | It has built the next microbatch |
| 1,280 | It has sent it. The log, the gateway and the client come afterwards. |
| 1,490 | The worker has decoded it |
| 2,030 | It has built the job: 430 of these are in `_create_job` |
| 2,230 | The compute thread starts |

No step waits for a timer or a disk. The weights of each job evict the interpreter from the processor's caches, which is the likely reason why every step is slow.
The worker's event loop has about 1.3 ms of this, which the [estimate](capacity-estimate.md) counts for each job.

## Huge pages

The larger loss was inside the job. A worker asked for huge pages only from 256 MiB on, and these layers have 39 MB. The bare backend maps files, which this
kernel caches in huge pages. The threshold dated from a time when the event loop wrote the weights; a thread does now. Three alternated pairs of runs, each
the median of five rounds, with no steal time:

| | Job over the bare backend's token | Outside the job, ms | Pool over bare |
| --- | --- | --- | --- |
| Before | 1.11, 1.20, 1.22 | 2.3, 2.8, 3.0 | 0.83, 0.79, 0.74 |
| Huge pages at any size | 0.98, 0.99, 1.03 | 2.4, 3.1, 3.3 | 0.93, 0.91, 0.88 |

The bare backend took 24 to 32 ms, since other processes used the memory. On a quiet machine, 15 ms would give about 0.85.

## Wrong turns

- With 38% to 41% steal time, single rounds ranged from 0.53 to 1.02. Steal was 26% to 44% on cores that sometimes idled, and mostly under 10% on those that never did. So
  all later runs had a `SCHED_IDLE` busy loop on each core. This also hides the wake-up time of a sleeping core, which a desktop has.
- The first such runs gave 0.47 and 0.54. A worker lowers its priority in an autogroup of its own, so the loop outranked it. The loop and the pool must share a session, with `--nice 0`.

## What stands in the way

The remaining 2.3 to 3.3 ms have no part above 0.45 ms. Removing them needs a worker that starts the next token before the leader has committed the last.
That would add a second source of microbatches to the epoch rules, and gains under 1% at the 400 ms of a large model's token. It was not built.
