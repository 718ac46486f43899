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
running streams, within 0.75 to 1.15 times that mean, so a long prompt does not slow all streams at once.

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
