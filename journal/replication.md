# Copying cache to standbys, and pacing bulk transfers

## Problem

A standby must follow about 1,050 new entries a second for each layer, catch up on 440,000 older
ones, and never delay activations on a link that is a plain FIFO queue.

## State instead of a queue

An owner keeps, for each standby and layer, the length that it has sent of each sequence. The
difference to its own lengths is the only backlog. New entries are pushed after each job for
sequences that are complete on the standby; everything else is pulled. A first copy, a lagging
standby, a reconnection and the tail at a cutover are therefore one code path, and memory is bounded
without dropping anything. A queue of updates would have needed an overflow policy and a separate
resynchronization.

## Pacing

A token bucket needs the link rate, which changes. Each transfer instead has one chunk outstanding,
sized so that it occupies the link for a few milliseconds.

| Version | Standby repair on a busy 7.3 MB/s link | Consequence |
| --- | --- | --- |
| Chunk size from delay alone, 5 ms, 70% idle | about 1 MB/s | crash.toml: 36 standbys still missing 180 s after the crash; the next failover ran at 0.54 of the ceiling |
| With a floor of link rate times delay, 7 ms, 40% idle | 1.1 to 4.8 MB/s per transfer | kept |

**Wrong guess:** that delay alone would find the rate. Activations and live updates also delay a
chunk, so the size fell to its minimum and stayed there. The same happened to 24 workers that shared
the origin: 16 KB chunks made the origin CPU-bound at about 70 MB/s, and the first plan took 42 to
45 s. With 50 ms chunks while a pipeline is stopped, and a download that yields to a file found on
disk, a preloaded pool starts in 4 s. The two changes were not measured apart.

real-size.md has the further changes that a 4 ms round trip needed.

## Measuring the link

Single probes read 2.6 to 7.9 MB/s on that link. The planner took the noise for real: it moved
123 layers in 210 s of render.toml, and placed standbys again without end (76% of the ceiling). The
leader now reports one rate for all links within a factor of three of the median, and a probe keeps
the fastest of three downloads. It then reads 8 to 10 MB/s when idle, because the shaper allows a
burst; the scheduler's feedback absorbs that (scheduling.md).

## Copying cache against recomputing it

A layer's cache at peak load is 1.8 GB, or 15 s of a 1 Gb/s link, and tokens flow meanwhile.
Recomputing it means prefilling 440,000 tokens through every layer before it, while the streams
stand still: about 280 s by the cost model, for one layer or for many. So cache is copied whenever a
copy exists, even from a throttled node, and recomputed only when none does.

A run of crash-cold.toml without standbys needed over 340 s for that replay (scheduling.md).

## What is held in advance

render.toml on a quiet machine, one run each, at commit 16e0246:

| Standbys | Share of the ceiling | Longest pause | Back to 80% |
| --- | --- | --- | --- |
| none, and no rebalancing | 0.332 | 3.43 s | never |
| none: copying on demand | 0.634 | 3.82 s | 130 s |
| weights | 0.715 | 3.88 s | 103 s |

docs/performance.md has the current figures of warm standbys.

## Standbys take turns

Deeper standbys (standby-placement.md) raised their number from about 120 to 210, and an owner sent an
update to each of its four or five followers after every job. Sending only every third job would have
tripled the bursts in front of activations. Instead, each job is followed by one update, to the follower
that lacks the most. The bytes per job stay the same. During a cutover all followers are updated at once.

Two pools side by side for 75 s of steady.toml, sleeping instead of computing, one run each:

| Updates per job | Process CPU, mean of seven workers | Elapsed over CPU time in the layers | Tokens/s |
| --- | --- | --- | --- |
| one per follower | 0.34 cores | 1.06 | 473 |
| **one** | 0.30 cores | 1.05 | 480 |

The gain in throughput is within the noise.

## Updates are spread over time

Taking turns made each update large. `ss -ti` on a running worker showed bursts of about 150 KB, which is 20 ms of
its link, and the switch dropped packets where several owners sent to one standby. The kernel now paces each
standby's connection (`SO_MAX_PACING_RATE`) at a rate that sends every update within 0.2 s. A cutover or a backlog
lifts the limit.

The same output showed that this machine's default congestion control is BBR, which also paces activations. Those
connections now select Reno.

One run of steady.toml for 100 s changed the variant every 5 s. Each row has about 11,000 hops.

| Variant | Mean hop, ms | p90 | p99 |
| --- | --- | --- | --- |
| Bursts | 5.18 | 9.5 | 22.4 |
| Paced within 0.1 s | 4.72 | 7.1 | 16.4 |
| Paced within 0.2 s | 4.63 | 7.2 | 11.8 |
| **The same, and Reno for activations** | 4.33 | 6.7 | 12.2 |
| The same, and Reno for updates too | 4.46 | 7.2 | 13.5 |

Over 22 hops, that is 19 ms of a 0.8 s cycle. The price is that a standby lags by up to 0.2 s more.

Whole runs, alternately on an idle machine. The later commits also have three small planner changes.

| Share of the ceiling | 3e71cdb | 4ac9b98 or 3c6ae26 |
| --- | --- | --- |
| steady.toml | 89.0% | 92.8% |
| office-day.toml | 84.3% | 85.1% |
| render-peak.toml | 93.1%, 93.8% | 94.4%, 94.7% |

On a machine whose hypervisor withheld 2% and then about 10% of the CPU time, 3e71cdb reached 82.0% in office-day.toml,
and 79.7% in render.toml with a SIGSTOP duty cycle, with a recovery of 80 s. `bench` now reports that share.

## Why a pool without standbys misses P5

- **The pause.** Nothing can leave the throttled node for the first 40 s, so every token passes it at 30% speed.
  The microbatches in flight were sized for a cycle of 0.8 to 1.1 s, and take 3.3 times as long there: 2.7 to 3.7 s,
  before the quota's stalls. Only later cycles can omit prefill.
- **The recovery.** A layer with its cache is 3.5 GB, or 30 s of a link that carries nothing else. The throttled
  node is the only source of its caches, and sends them within its quota. Stages are contiguous, so its two
  neighbours each receive two or three layers, one after another, while they pass on their own: 60 to 90 s at the
  full link rate, and 80 to 120 s beside the activations.

## Smaller chunks

With ten or more transfers under way, office-day.toml runs at about 0.87 of its plan's rate instead of 0.92, and one render
took 20 s to recover during such repairs. Chunks of 4 and 2.4 ms instead of 12 and 7 gave 0.90 in one run (86.2% of the
ceiling overall), but most transfers were about a third slower. That would endanger P5 where a plan waits for a transfer, so
the sizes stay.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Replication

A layer has one owner on each route, so up to two writers. Every other holder of a *replica*, the cache
of all sequences, follows all of them.

- An owner **pushes** the entries that its own jobs wrote, never those that it received: every 0.1 s to
  a decode owner, every 0.3 s to any other follower, and at once to an owner during a cutover.
- A follower stores entries in any order. A sequence's length counts only the contiguous prefix, and a
  fence discards everything beyond the trusted prefix.
- A follower asks each owner for its lengths once a second, or every 3 s if it lacked nothing and neither
  a decode step nor the plan waits for it. It **pulls** the missing ranges, each from one source.
  With two owners it uses the previous report, since the newest may count pushes in transit.

The first copy, a reconnection and a lost push are all such pulls. For a copy, the leader also names a warm standby
as a source, unless it has a slower port than the owners or is behind an uplink that they are not. The follower then asks the owners only for the last gap.

### Prompt caches

A node that owns a layer only on the prompt route, with a weights-only holding, keeps a *prompt cache*: the
entries of the sequences on that route, and the reused prefixes that they read.

| Aspect | Behaviour |
| --- | --- |
| Size | At most two contexts, or 32,768 entries if that is more. A sequence counts in full from its first chunk, and the next one waits until it fits. After a failure, the sequences that resume on the prompt route may exceed it. |
| Writes | Pushed to the decode owner and the standbys. Nothing is pushed to a prompt cache. |
| Pulls | A reused prefix, and after a cutover the prompts in progress, from any other owner. The leader lists these for all prompt owners at once. A blocked chunk polls the owners every 50 ms. |
| Release | About 0.5 s after a sequence's handover, end or preemption. |
| Cutover | The former owner keeps its entries until the new one has them. |
| Failure | It is no replica: it is not a standby, and no copy starts from it. |

A holding can change between a prompt cache and a replica while the node computes. The worker moves the layer
between two jobs with the entries of the prompts in progress, and then copies or frees the rest.
