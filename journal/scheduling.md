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

This is the first design; [the square-root rule](#the-square-root-rule) replaced it in 4c51b77.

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

## The square-root rule

small-render.toml stayed at 73 to 76% of its ceiling, below P5. **Wrong guess:** CPU overhead per microbatch. The
same model, with 1.2 ms per hop and no other overhead, also reached only 0.80. The cause was the rule that prefill
may always stretch the gap to 0.5 s, which is seven gaps of that pool. When the gap rises by `g`, the later stages
wait for the first large microbatch, and the pipeline loses almost `g`. A fall returns nothing.

A backlog of `W` seconds, at `g` per cycle, takes `W / g` cycles with the decode gap `d` each. With `w` waiting and
`N` running requests, the total delay `w (W d / g + g) + a N g` is least at `g = sqrt(W d / (1 + a N / w))`.
That grows about linearly with the queue, so it needs no learned rate. It replaced nine constants with two.

Share of the ceiling, and median time to first token, in the model:

| Load | First design | The same without the 0.5 s | Rule, a = 0.3, beside the learned rate | Rule alone, no memory of `g` | Rule alone, a = 0.4, `g` decays over 100 cycles | a = 0.8 |
| --- | --- | --- | --- | --- | --- | --- |
| small-render | 0.796, 1.1 s | 0.793 | 0.880 | 0.874 | 0.877, 0.3 s | 0.870, 0.3 s |
| 4 nodes, 8 streams, varied lengths | 0.737, 0.3 s | 0.741 | 0.815 | 0.813 | 0.815, 0.3 s | 0.818, 0.3 s |
| 4 nodes, 100 streams | 0.848, 0.4 s | 0.941 | 0.943 | 0.952 | 0.946, 0.6 s | 0.948, 0.8 s |
| 8 nodes, 64 streams | 0.907, 1.1 s | 0.951, 5.5 s | 0.944 | 0.941 | 0.949, 1.9 s | 0.953, 2.4 s |
| 12 nodes, 150 streams | 0.909, 1.0 s | 0.952 | 0.951 | 0.949 | 0.960, 1.9 s | 0.964, 2.6 s |
| steady; p99 in brackets | 0.976, 5.8 s (29) | unchanged | 0.976 | 0.977 | 0.976, 4.9 s (18) | 0.979, 6.9 s (24) |
| daytime without its burst, open loop | 3.0 s | | 4.2 s | 4.6 s | 3.9 s | 4.9 s |
| steady's lengths, 720 requests an hour | 1.0 s | | 1.5 s | 1.7 s | 1.5 s | 1.9 s |

With a = 0.5, steady's 5th percentile of 10 s windows was 0.834 of the ceiling, against 0.862 before and 0.867 with a = 1.
Such windows delay a measured recovery. So `a` goes from 0.3 at 30 streams to 0.8 at 400. **The price** is a first token up to about twice as late on lightly loaded and mid-sized pools.

On real processes, one run each: small-render.toml, 80 s, went from 76.5% to 82.0% (a = 0.4), and its p99 gap from
0.41 to 0.17 s. A new scenario with 7 nodes, 110 streams and a render on the last stage went from 78.6% to 83.4% (a = 0.5), together
with the new node order; its longest pause from 1.5 to 0.9 s, and its median first token from 0.7 to 2.0 s.

**A latent fault.** With the new rule the queue is rarely empty, and in office-day.toml one request waited 153 s (p99: 56 s).
The fair queue's virtual time advanced only with the clock, and forgot a key's tags only when the queue emptied. A key that had
been served faster than the clock therefore stayed last. Each admission now advances the virtual time to its start tag.

Final figures, one run each, against the first design: steady 90.9% (92.8%), render 88.7% (87.6 to 89.0%), office-day 86.5% (83.3 to 85.1%),
small-render 86.9% on another machine than before. It also cost something. The first token in render-peak takes 12.5 s at the median (6.9), and
cheap-layers.toml, where the coordinator and not the pipeline is the limit, fell from 9,541 to 8,916 tokens/s in one pair of runs, with
a first token after 7.2 s (4.4). I did not separate the differences in steady and cheap-layers from noise.

## The pause at a slowdown

A stream's pause when a stage drops to 30% is that stage's work per cycle, divided by 0.3. Prompts could fill a cycle up to 1.3 s, so
two workers with 30 queued prompts paused their streams for 3.5 to 5.3 s. queued-prompts.toml with `--standby-mode off`, longest pause in six throttles:

| Change, cumulative | Simulator | Real processes |
| --- | --- | --- |
| Prompts fill a stage's cycle to at most 0.78 s | 3.36 s | 3.58 s |
| A slow worker splits off prompt rows; a stream that waits 0.25 s for a microbatch gets an extra one; prefill is at most 15 decode gaps | 6.26 s | |
| Split and decode-only microbatches do not calibrate the gap; deferred rows get half of the time once the decodes have no backlog | 2.6 to 2.8 s | 2.49 s |

The limit alone missed because a stream can also wait for a free microbatch, a third of a cycle with three of them. **The 6.26 s** came from the measured
gap: decode-only microbatches returned fast, the ratio of measured to predicted fell to 0.07, and the budget then allowed 4 s of work. Also, a
single stage holds every microbatch, which looked like a slowdown until the threshold became 1.4 cycles.

Dropping the prompt rows instead of splitting them off was rejected: later chunks of the same prompt are already in flight, and would wait for a prefix that never comes.

The limit has a price on one route: steady.toml's first token at p99 went from 33 to 44 s in the queue model of [routes.md](routes.md), at equal throughput.

## Long prompts, short prompts and batches

- A prompt that lacked memory blocked the queue. Smaller requests now pass it while the sequences older than its wait exclude it anyway. Backfilling by
  predicted end time was rejected, because `max_tokens` is usually the whole context.
- A prompt four times shorter gets up to half of the prefill beside an older long one. On one route that moved the median first token from 7.9 to 5.5 s, and p99 not at all.
- One prompt at most doubles the gap. The first cap, the ratio of waiting to running requests, gave eight prompts beside 12 streams the rate of one.
- Batch requests get 0.9 times the interactive decode gap. With a fixed cost that dominates, 1.0 would leave the stream exactly half of its speed and the batch
  a little more; 0.9 splits that margin.

## A queue that waits for memory

When the cache holds fewer streams than a closed loop has clients, the queue never empties. In half-memory.toml two requests got no token in 600 s.
The queue model reproduced it with room for 400,000 tokens, a mean wait of about 60 s, and these longest waits:

| Change, cumulative | Two routes | Tokens/s | One route |
| --- | --- | --- | --- |
| none | 755 s | 530 | 545 s |
| Overdue requests get half of the admissions; only far smaller requests pass a head that needs under a tenth of the cache; requests that lack memory are no prefill demand | 294 s | 608 | 331 s |
| A promotion counts a quarter if it is of another key than the last | 240 s | 604 | 292 s |

The virtual time ages only up to the head's tag, and the head was passed all the time, so the order had become shortest first.
The throughput came from the third change of that row: the blocked requests had looked like a backlog, and sent 42% of the prompt tokens to the decode route
while the prompt route was 57% busy. Strict arrival order would bound the wait best, but lets one key's burst delay every other key.

## A slow node without standbys

render.toml with `--standby-mode off` keeps the slow node's layers for about a minute, and its decodes alone need 1.4 to 1.5 s a cycle. Longest pause in the simulator:

| Change, cumulative | Pause |
| --- | --- |
| Deferral, with the gap limited to 2.2 s | 3.17 s, when prefill resumed in one step |
| Limit 2.0 s, reached at 0.1 s per second; a slice uses all of its credit | 3.27 s, in the second cycle: deferred rows took half of the time |
| Their share follows the decodes' backlog on the worker itself | 2.7 to 2.95 s in three seeds |
| Limit 1.8 s; 5% for deferred rows above 1.3 s of backlog | 2.65 s |
