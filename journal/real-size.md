# The real size on separate machines

## Problem

`--scale 16` keeps transfer and compute times, but not the cost of TLS, copying and page faults, and one
machine has no round trip. real-size.toml at `--scale 1` tests what that hides: 140 GB of weights, 400
streams, a render at 30 s and a crash at 270 s.

**Result: every token is exact, but P5 does not hold. No run returned to 80% of the new ceiling in the
240 s after the render.** The 10 s goal is therefore out of reach as well.

## Set-up

One worker on each of 24 virtual machines (8 cores, 32 GiB), three coordinators on 2-core machines, and one
more for the origin and the load. Every link was limited to 1 Gb/s from the start. Processors differ between
machines, and their traffic crosses tunnels that use their cores. Workers lend 30 GB, but their own check of
available memory lowered that to about 26.8 GB: 7 layers with cache. Each figure is from one run.

A request and its answer over plain TCP:

| Answer | Median time (ms) | MB/s |
| --- | --- | --- |
| 1 byte | 3.9 (1.7 to 9.9) | |
| 512 KiB, a microbatch | 9.1 | 52 |
| 2 MiB | 25.9 | 80 |
| 200 MiB | 1,716 | 122 |

The workers' own probes, through TLS and under load, read 40 to 130 MB/s.

## Runs

| Run | Code | Before the render | After it | Longest pause before the crash | After the crash | Tokens compared |
| --- | --- | --- | --- | --- | --- | --- |
| 3 workers, 14 layers | db9add7 | 78% | 29% for 60 s | 3.1 s | no crash | 224,198, none wrong |
| 1 | 94bf7b1, huge pages | stopped in the warm-up | | | | |
| 2 | 254c2fb, huge pages, a repeated link probe | not scored | aborted after about 3 minutes | over 10 s | | not compared |
| 3 | 81659f6, chunked file I/O, batched store reads | 431 tokens/s, 78% | 340, 64% | 2.2 s until 260 s, then 4.3 s | 107 tokens/s; pause of 72 s | 204,512, none wrong |
| 4 | 564630f, see below | 470 tokens/s, 84% | 285, 53% | 2.6 s | stopped for 134 s; pause of 151 s | 204,220, none wrong |

Percentages are shares of the ceiling. Peak resident memory was 25.1 GB in run 3 and 26.8 GB in run 4. The
two long pauses were still going on when their runs ended.

## What each run found

**Three workers.** At 70 to 80 MB/s each way, a worker with almost no layer cost used 0.9 to 1.2 cores. In
the event loop, the cipher was 9% of the samples, the kernel 21% and the interpreter 46%: TLS is not the
limit. Two other things were.

- Page faults. Filling memory took 1.5 to 4.5 s per GiB, and unmapping it 0.13 s per GiB, both on the event
  loop. With transparent huge pages: 0.08 to 0.29 s, and 0.008 s. They are off while trimmed cache blocks
  exist, which they would make resident again.
- Pacing. One outstanding chunk of 5 to 12 ms moved 19 to 25 MB/s, because the link idles for a round trip
  between chunks, and one late answer ended the link probe early. Scaling both with the measured round trip
  gave about 60 MB/s for urgent and 30 to 45 MB/s for background transfers.

**Run 1** stayed in the warm-up: a worker that was downloading a layer did not notice the preloaded file.
Run 2 showed that the testbed preloaded owners only, because standbys are assigned a moment later; they were
copied in by hand.

**Run 2.** The throttled worker froze for 10 to 13 s at a time, and was declared unreachable 8 times in 90 s.
It read a 1.75 GB file in one system call. A CPU quota does not interrupt that; it takes the excess back
afterwards. With 2 MiB calls, runs 3 and 4 had no such freeze.

**Run 3.** The first cutover came 0.8 s after the render, but seven layers a node leave too few standbys for a
good plan. Each further move took 58 s: weights, then cache. The throttled node's estimate jumped between 11%
and 27%, partly because its own downloads used its quota, and each jump changed the target. The crash was
covered by standbys, but left the throttled node as the only holder of two layers. When it was silent for a
second, the planner at once let other nodes drop owned layers to make room for a rebuild. Its return then
did not help: 32 s without tokens, and a replay of all streams. The proposed fix keeps owned layers for 4 s.

**Run 4** had that fix, which it did not exercise, and three experiments at once: two outstanding urgent
chunks, slower background downloads on a throttled node, and replication that starts after the activations
have left the link. The 30 s before the render were better, but the newer commit also prepares the next job
early, so the gain cannot be attributed. Transfers were no faster (median 35 MB/s, 90th percentile 69, urgent
and background together). Four healthy nodes were judged to have slowed to 54 to 67%, some while they
received layers, against one in run 3. These detections and the throttled node's jumps caused 20 cutovers,
and standbys were dropped for targets that were then abandoned. At the crash, some layers had no second copy
left. The three experiments were not adopted.

## Where real size and `--scale 16` disagree

| | `--scale 16` | Real size |
| --- | --- | --- |
| Healthy throughput on the same kind of machine | 91% ([with faster links](scale-300.md)) | 78% and 84%, over 30 s |
| CPU outside the layers, as a share of the layers' | 16% | 56% (run 3, with transfers) |
| Real work in the kernel, as a share of its cost | 5% | 11% |
| Moving a layer with its cache | 30 s at the link's rate | 58 s |
| A transfer's effect on its endpoints | little CPU | a large part of a throttled node's quota |

real-size.toml also has less memory than render.toml, and it was not run at `--scale 16` for comparison. So
the missed recovery cannot be split between memory and size.

## What to try next

1. Keep a target through changes in a degraded node's estimate, and give that node no new layers.
2. Ignore slowdowns of a node that is receiving layers. Whether transfers or the virtual machines' host cause
   them was not established.
3. Copy a layer's cache and weights from different nodes at the same time.
4. Never give up a layer's last second copy for a target that is minutes away.
