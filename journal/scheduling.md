# Sizing microbatches, and pacing prefill

## Problem

Every microbatch pays 1.5 ms per layer, so few large ones are efficient. But fewer microbatches than
the pipeline's latency holds leave the slowest stage idle. Prefill is almost half of all tokens at
peak load and five sixths in the daytime, and it arrives in lumps of up to 7,000.

## The microbatch count

The scheduler takes the count with the shortest predicted token gap. The prediction misses jitter and
busy links, so the measured gap raises the weight of the latency term. Efficiency was flat at about
0.935 for weights from 1.0 to 1.2, and fell to 0.89 at 1.33. The weight is therefore capped at 1.15.

## Prefill

Prefill fills each microbatch up to a common predicted time. Its rate is a learned multiple of the
running streams, within 0.75 to 1.3 times that mean, so a long prompt does not slow all streams at once.

**Failure in daytime.toml.** The multiple starts at 1 and grows by at most 15% a minute, but that load
needs 6 or more. The queue grew until an emergency term took over: during the burst, the other keys'
90th percentile of the time to first token was 90 s. My first guess, a fault in the fair queue, was
wrong. Smoothing protects the throughput of many decodes, and with few there is nothing to protect. So
while the decodes stretch the gap by less than 1.3 to 1.7 times, each queued request now allows 0.2 s
more of gap. The same percentile fell to 16 s; the two runs were on different machines, and the second
slept instead of computing.

Not built: taking the multiple from the arrivals. In an open loop the decode rate follows from the
prefill rate, so that estimate is circular.

## After a revocation

- **Order.** Sequences were issued again in order of admission. The stream with the oldest token could
  be last, and a crash in office-day.toml paused 7 streams for over 3 s (3.11 s at most), where the
  median pause was 2.2 s. They are now issued in the order of their last token.
- **A small replay opened the whole budget.** One sequence that lacked ten entries allowed a gap of
  2.2 s for all waiting prompts. The larger gap now covers only the replay's own tokens.
- **The replay's gap** is 1.8 s instead of 2.2 s, which had paused resumed streams for 3.5 s. With
  crash-cold.toml and no standbys, their longest pause is now 2.6 s.

## A full replay

crash-cold.toml needs no replay with the default standbys, which reach up to eight layers from a stage.
With `--standby-mode off`, and sleeping instead of computing at `--scale 32`:

| Step | Time after the crash | Limit |
| --- | --- | --- |
| First stream resumes | 192 s | Only the origin has the lost layers, and sends one in 14 s. |
| Half of them | 293 s | |
| 357 of 391 | 530 s, the end of the run | A replay uses only the stages up to the last lost layer, half of the pool, and the resumed streams use a growing part of those. |

Spreading the replayed layers over all nodes would double the replay's rate, but needs about 40 more
layer transfers and discards the other half's cache. It was not built.

## The tail of the time to first token

steady.toml had 53 s at p99, against a goal of 40 s. Most of those requests were of the busiest API key,
which the fair queue serves no faster than any other while a backlog lasts. A model of the real scheduler
in front of 24 queues reproduced the run (51 s; throughput 0.880 against the measured 0.865).

| Change, in that model | p99 on this seed | Throughput |
| --- | --- | --- |
| none | 51 s | 0.880 |
| A key's first 8,000 queued tokens do not count against it | 42 s | 0.883 |
| The same, and prefill up to 1.3 times its mean | 32 s | 0.883 |
| **Only 1.3 times, a queue of 1.6% of the streams instead of 2%, more prefill after 35 s instead of 50** | 32 s | unchanged within 0.002 |

The allowance was dropped, because it let 38 small requests of a burst overtake other keys.

## What limits a steady run

In the same model, with layers 2% slower than their cost, an exponential delay on each hop costs more than
anything that the scheduler controls:

| Mean delay per hop, beyond 1 ms | 0 | 2 ms | 6 ms | 10 ms |
| --- | --- | --- | --- | --- |
| Share of the ceiling | 0.95 | 0.89 to 0.90 | 0.77 | 0.65 |

One more or fewer spare decode rows, and 5% more or less weight on latency, moved it by at most 0.006. At 6 ms,
a cap of 1.5 on the latency weight gained 0.01. Measured hops at `--scale 16` exceed their transfer time by
about 1 ms on average and by 8 to 28 ms at p99, because cache updates share the links. Delaying those updates
until the activations have left had no clear effect. The virtual machines of real-size.md need 5 to 7 ms more per microbatch than their links,
which would explain their healthy 76 to 79%.
