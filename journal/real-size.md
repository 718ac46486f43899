# The real size on separate machines

## Problem

`--scale 16` keeps transfer and compute times, but not the cost of TLS, copying and page faults, and one
machine has no round trip. real-size.toml at `--scale 1` tests what that hides: 140 GB of weights, 400
streams, a render at 30 s and a crash at 270 s.

**Result: every compared token is exact, but P5 does not hold. With the present data path (run 5), the pool
returned to 80% of the new ceiling 159 s after the render, against the promised 120 s and the goal of 10 s.
Its longest pause was 2.9 s, within the promised 3 s.** A variant with faster transfers (run 6) took 194 s
and paused for 3.3 s. Runs 1 to 4 never recovered.

## Set-up

One worker on each of 24 virtual machines (8 cores, 32 GiB), three coordinators on 2-core machines, and one
more for the origin and the load. Every link was limited to 1 Gb/s from the start. Processors differ between
machines, and their traffic crosses tunnels that use their cores. Workers lend 30 GB, but their own check of
available memory lowered that to about 26.8 GB: 7 layers with cache. Each figure is from one run.

A request and its answer over plain TCP. For runs 5 and 6: the median and range of 24 directed links.

| Answer | Runs 1 to 4 | Run 5 | Run 6 |
| --- | --- | --- | --- |
| 1 byte (ms) | 3.9 (1.7 to 9.9) | 4.3 (2.5 to 21.5) | 4.4 (3.4 to 5.7) |
| 512 KiB, a microbatch (ms) | 9.1 | 10.1 (8.0 to 17.8) | 11.0 (9.2 to 15.9) |
| 2 MiB (ms) | 25.9 | 22.9 (20.5 to 50.2) | 24.0 (21.8 to 30.2) |
| 200 MiB (MB/s) | 122 | 123 (54 to 124; four below 70) | 123 (120 to 124) |

The machines share their hosts. In runs 5 and 6, a worker's machine lost a median of 0.07 and 0.05 cores to
steal time, and at most 0.32 and 0.37. Each run had new machines.

The workers' own probes, through TLS and under load, read 40 to 130 MB/s.

## Runs

| Run | Code | Before the render | After it | Longest pause before the crash | After the crash | Tokens compared |
| --- | --- | --- | --- | --- | --- | --- |
| 3 workers, 14 layers | db9add7 | 78% | 29% for 60 s | 3.1 s | no crash | 224,198, none wrong |
| 1 | 94bf7b1, huge pages | stopped in the warm-up | | | | |
| 2 | 254c2fb, huge pages, a repeated link probe | not scored | aborted after about 3 minutes | over 10 s | | not compared |
| 3 | 81659f6, chunked file I/O, batched store reads | 431 tokens/s, 78% | 340, 64% | 2.2 s until 260 s, then 4.3 s | 107 tokens/s; pause of 72 s | 204,512, none wrong |
| 4 | 564630f, see below | 470 tokens/s, 84% | 285, 53% | 2.6 s | stopped for 134 s; pause of 151 s | 204,220, none wrong |
| 5 | bd0bc76: new planner, page faults and unmapping on threads | 424 tokens/s, 76% | 372, 70%; 80% after 159 s | 2.9 s | 333, 65%; never 80%; pause of 1.8 s | 226,576, none wrong |
| 6 | e78fb16 with 81c2421 and e00f19a: three outstanding requests | 439 tokens/s, 79% | 344, 64%; 80% after 194 s | 3.3 s | 366, 72%; 80% after 89 s; pause of 1.7 s | 233,802, none wrong |

Percentages are shares of the ceiling. Peak resident memory was 25.1, 26.8, 25.2 and 25.9 GB in runs 3
to 6. The two long pauses were still going on when their runs ended.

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

**Run 5.** No healthy node was judged slow, and standbys covered the crash. The first cutover came 0.9 s after
the render. The recovery was late for three reasons.

- The warm copies could only put the throttled node's six layers on its slow neighbours: four layers at speed
  0.4 and three at 0.3, which allows about 62% of the healthy rate.
- Relieving them took two layers with their cache, 7 GB, over one link. It carried about 50 MB/s of them where
  about 90 were free, so that plan was reached 143 s after the render.
- The throttled node's estimate moved between 6% and 24%. It was given a layer twice and lost it again within
  12 s, and the first time coincided with the pause of 2.9 s. It also downloaded a layer from a node that a
  needed transfer was using; both then ran at 21 to 23 MB/s.

The healthy pool was below 80% too. No stage computed for more than 83% of the time, and the median gap was
0.95 s against the ceiling's 0.72 s. The ceiling gives a hop only its transmission time, 4.5 ms for 512 KiB;
plain TCP took about 8 ms here. How the rest divides between steal time and scheduling was not measured.

**Run 6** split an urgent transfer's bytes in flight among three outstanding requests. A transfer that had its
link to itself mostly ran at 70 to 100 MB/s instead of 50, and two together at about 105. But in the first 30 s after
the render the pool made 196 tokens/s, against 269 in run 5, with the same slow neighbours. One suspect is a
standing queue in front of the activations: on one busy machine, the hop into the receiver took 29 ms more than
its transmission time. The planner also chose differently. It left a layer on the throttled node for 28 s, moved
61 GB of weights in the run instead of 22, and cut over 18 times between render and crash instead of 10. The
pause of 3.3 s followed two cutovers of 13 and 11 layers within 50 ms. One run on other machines cannot separate
these effects, and the recovery from the crash was faster. The change is kept as commit e00f19a, and is reverted.

## The worker's data path

The suspicion was that the event loop's copies hold the GIL and stall the compute thread. It was tested with
four workers that each carry a real-size worker's traffic: 14 layers, 68 streams, about 1,000 tokens/s a layer,
four standbys each, and 1 Gb/s links. In the second half of a run, one worker copies a standby again and again
at urgent priority. *Blocked* is a job's elapsed time minus its CPU time and its wait for a core, as a share of
its CPU time.

**Wrong guess: the GIL does not explain the healthy pool's shortfall.** Without a transfer, jobs were blocked
for 2 to 4% of their time, before and after all changes. During a transfer, the copy of a weight chunk was the
largest holder of the GIL: 25% of the samples of `py-spy --gil`.

The receiver on one machine, with 300 MB layers. The first and last rows alternated.

| Change | Blocked (%) | Event loop (cores) | Transfer (MB/s) |
| --- | --- | --- | --- |
| None | 5.3, 8.7, 3.9 | 0.47, 0.54, 0.49 | 71, 77, 72 |
| Frames decrypted into their final buffer | 6.9 | 0.51 | 65 |
| Weight chunks copied on a thread | 5.6 | 0.54 | 77 |
| Both, and new cache pages populated on a thread | 4.3, 3.3, 3.7 | 0.44, 0.41, 0.43 | 78, 78, 78 |

The single changes are within the noise there, and population alone has no valid figure: its run met an
overloaded machine. That machine's memory had been used before, which hides the real cost. On a new virtual
machine, the first write to a GiB of huge pages takes 3.1 to 4.2 s, and a later one mostly under 0.1 s.

| Change, measured alone | Before | After |
| --- | --- | --- |
| Weight copy on a thread: receiver blocked, on separate machines with 1.75 GB layers, switched at random every 0.5 s | 18.2% | 4.5% |
| The same: rate of the transfer | 54 MB/s | 61 MB/s |
| `FrameReader` instead of `StreamReader`: CPU to receive 512 KiB in a loop on loopback, three runs | 1.5 to 1.7 ms | 0.35 to 0.43 ms |
| Pages released in chunks on a thread: longest stall when four layers without huge pages are dropped under a 30% quota, three runs | 3.0 to 5.6 s | 0.15 to 0.24 s |

The last change came from that test on separate machines. The throttled worker dropped two layers after its
cutover. Unmapping them took 0.27 s in the event loop, the quota then froze it for 0.8 s, and the leader declared
it unreachable.

The first `FrameReader` kept a reference to its closed transport. The cycle held TLS buffers until a full
garbage collection: 20 to 60 MB after 100 layer moves. Run 5 still had it.

Not kept, both switched at random within a run:

- Delaying replication until the activations have left the link changed a healthy hop by 0.5 ms or less, in
  both directions.
- A GIL switch interval of 0.1 ms instead of 0.5 ms reduced the blocked time by at most 1.2 points, but hops
  took 1 to 3 ms longer during a transfer.

## Where real size and `--scale 16` disagree

| | `--scale 16` | Real size |
| --- | --- | --- |
| Healthy throughput on the same kind of machine | 91% ([with faster links](scale-300.md)) | 76% to 84%, over 30 s |
| CPU outside the layers, as a share of the layers' | 16% | 56%, 40% and 50% (runs 3, 5 and 6, with transfers) |
| Real work in the kernel, as a share of its cost | 5% | 11% to 13% |
| Moving a layer with its cache | 30 s at the link's rate | 58 s in run 3, about 70 s in run 5 |
| A transfer's effect on its endpoints | little CPU | a large part of a throttled node's quota |

real-size.toml also has less memory than render.toml. standby-placement.md ("Seven layers a node") has that
memory at `--scale 16`.

## What to try next

1. Keep a target through changes in a degraded node's estimate, and give that node no layers and no downloads
   until the target is reached. Runs 3 to 6 all show this.
2. Place standbys so that the layers of a fast node do not fall to slow neighbours.
3. Use three outstanding requests with fewer bytes in flight, or only for the transfers that the slowest stage
   waits for. At 90 MB/s, the two layers that run 5 waited for would take 80 s.
4. Copy a layer's cache and weights from different nodes at the same time.
5. Find the rest of the healthy pool's shortfall. At 76% to 79%, it leaves P5 no margin.
