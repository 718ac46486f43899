# Where the time goes at real size

## Question

With 140 GB of weights, 1 Gb/s links, 400 streams and 24 workers, through a render on the largest decode owner and a crash: how far is the pool from its
hardware's limit, and do the workers compute, send, read or wait? One machine with 128 GB cannot run this, since the model and its cache need about 300 GB.

## Method

- `real-size.toml` at `--scale 1`, with `most_decode_layers` as the render's target. 24 virtual machines with 8 AMD EPYC cores and 32 GiB, three coordinators, an origin and a load generator
  (`testbed-host` and `bench --attach`). Every link is capped at 1 Gb/s throughout. Traffic crosses tunnels that use the machines' cores. Of 26 machines, the two with the most steal time were dropped.
- `benchmarks/time_breakdown.py` prints most rows. Link, disk and steal time come from each machine's `/proc`, every 2 s.
- **Two limits.** The *ceiling* is the best contiguous partition with free moves. The *arithmetic limit* has every processor always busy with tokens alone: 15.7 ms at speed 1
  for a generated token and its share of prompts, with no fixed cost for a microbatch and no hop. No design reaches it, since 400 streams cannot fill 24 stages with large microbatches.
- A machine has *finished* a phase when its last transfer of weights or cache ends. Shares of the workers' time are weighted by speed, and run up to the 90% mark. Sending and disk access overlap with them.

## Before this round's speed work: fcaff6d, one run

| | Healthy | Render on desk-01 | Crash of desk-15 |
| --- | --- | --- | --- |
| Duration | 30 s | 240 s | 150 s |
| The same tokens at the ceiling; at the arithmetic limit | 29 s; 18 s | 221 s; 135 s | 107 s; 66 s |
| Share of the ceiling (`work_ratio`), longest pause | 95%, 1.0 s | 93%, 2.5 s | **69%, 8.5 s** |
| Machines with transfers | 0 | 14 | 13 |
| Half, 90% and all of them had finished after | | 135 s; not within the phase | Not even half within the phase |
| One layer's weights need, at the link's rate | 14 s | 14 s | 14 s |
| Computing: decodes, prompts | 53%, 32% | 49%, 30% | 33%, 22% |
| Waiting for the previous stage | 14% | 20% | **39%** |
| Waiting for cache, weights or a plan | 0% | 0% | 0% |
| Without layers | 0% | 1% | 6% |
| Sending: share of the link, mean and busiest | 26%, 41% | 28%, 39% | 25%, 59% |
| Of that, in MB/s a worker: activations, cache, weights | 15, 16, 0 | 15, 15, 3 | 9, 15, 7 |
| Disk busy: mean, busiest | 0%, 0% | 0%, 1% | 1%, 5% |
| CPU time beside the layers, cores a worker | 0.28 | 0.31 | 0.30 |
| Token gap: median, slowest 1% | 0.71 s, 0.82 s | 0.77 s, 1.09 s | 1.01 s, 1.67 s |
| Its parts: computed, queued, in hops or paused | 68%, 11%, 21% | 66%, 9%, 25% | 65%, 7%, 28% |
| First token: median, slowest 1% | 12.6 s, 42 s | 14.5 s, 41 s | 9.2 s, 22 s |
| Computed part of a prompt chunk's time on workers | 45% | 38% | 38% |
| Steal time in cores: median, maximum | 0.02, 0.26 | 0.02, 0.33 | 0.02, 0.93 |

The whole run took 420 s for tokens that need 357 s at the ceiling and 218 s at the arithmetic limit: 1.18 and 1.92 times as long. No request failed. A sample of 40 streams that ran across a fault had 23,589 tokens, all equal to the reference.

**Why the last ones were last.**

1. **Copies wait for their pacing, not for a link or a disk.** Links were a quarter full, yet layer 33 went from 19% to 62% in 68 s (11 MB/s), and four downloads
   were still at 1% or less 70 s after the crash. Two of those had the origin as their source, whose link was 7% full. The last machines were desk-11, -16 and -19 after the render, and desk-08, -21 and -24 after the crash: all but desk-08 are decode owners.
2. **One slow standby took three layers.** Layers 40 to 42 all had their standby on desk-21, of speed 0.3. Its loading of their weights was about 5 s of the pause of 8.5 s. It was then 94% busy until 410 s,
   with the other decode owners at 37 to 74%. That is the 39% of waiting.
3. **Two machines were really slow after the crash.** desk-12 and desk-16 lost 0.9 and 0.7 cores to steal time, and the planner moved 54 layers for them. So the 69% overstates the product's loss.
4. **A first token mostly waits.** The prompt route had 22 to 32 stages, and a chunk was computed for under half of its time on them. The median prompt needs 3.1 s on one desktop of speed 1.

So the healthy pool is busy, and needs less work for each token: fewer hops and less CPU time beside the layers. After a fault it waits for one stage and for paced copies, which is coordination.

## After the changes to the planner, the leader, the scheduler and the links: e72f4e3b, one run

Other machines, with the same victims. **It is not faster at real size**: 80% of the ceiling against 85%, with the median first token at 5.0 s against 11.5 s. desk-23 lost
about one core to steal time until the crash, and the planner treated it as a second render, so the two runs are not a fair pair. Both waits for standbys in the warm-up timed out; in the first run, one did.

| | Healthy | Render on desk-01 | Crash of desk-15 |
| --- | --- | --- | --- |
| Duration | 30 s | 240 s | 150 s |
| The same tokens at the ceiling; at the arithmetic limit | 28 s; 17 s | 197 s; 120 s | 112 s; 69 s |
| Share of the ceiling (`work_ratio`), longest pause | 89%, 1.2 s | 83%, 2.9 s | 74%, **29.8 s** |
| Machines with transfers | 8 | 16 | 14 |
| Half, 90% and all of them had finished after | Not even half within the phase | 225 s; not within the phase | Not even half within the phase |
| Computing: decodes, prompts | 52%, 32% | 44%, 30% | 41%, 27% |
| Waiting for the previous stage | 17% | 24% | 31% |
| Waiting for cache, weights or a plan | 0% | 0% | 0% |
| Without layers | 0% | 2% | 1% |
| Sending: share of the link, mean and busiest | 26%, 45% | 26%, 46% | 26%, 49% |
| Of that, in MB/s a worker: activations, cache, weights | 12, 17, 2 | 12, 16, 3 | 11, 19, 4 |
| Disk busy: mean, busiest | 1%, 16% | 1%, 4% | 1%, 7% |
| CPU time beside the layers, cores a worker | 0.33 | 0.33 | 0.33 |
| Token gap: median, slowest 1% | 0.72 s, 0.98 s | 0.86 s, 1.61 s | 0.81 s, 1.12 s |
| Its parts: computed, queued, in hops or paused | 67%, 9%, 24% | 55%, 9%, 35% | 55%, 9%, 36% |
| First token: median, slowest 1% | 7.1 s, 59 s | 4.6 s, 78 s | 5.1 s, 67 s |
| Computed part of a prompt chunk's time on workers | 26% | 34% | 28% |
| Steal time in cores: median, maximum | 0.01, 0.95 | 0.01, 0.98 | 0.01, 0.32 |

The 420 s produced tokens that need 337 s at the ceiling and 206 s at the arithmetic limit: 1.25 and 2.04 times as long. No request failed, and a sample of 23,515 tokens equalled the reference. During the crash's pause, workers count as waiting for the previous stage.

**What stands in the way.**

1. **Weights still wait for their pacing.** desk-02 had the cache of layer 42, but its download of the weights stood at 0% behind three others when the owner crashed. All streams then waited
   27 s for that file, which came from the origin at 65 MB/s. Links were a quarter full before. After that pause the pool ran at about 93%, where the first run stayed at 75%.
2. **Transfers never end.** The pool had 25 cutovers in 420 s, against 10, and 13 of them followed desk-23's changing speed.
3. **The data path costs a third of a core**, and hops a quarter of the healthy token gap. Neither fell at real size.
4. **The slowest first tokens got slower**: 73 s at p99, against 41 s.

## Simulated days, before and after

Fourteen random days of 8 to 16 desktops, one run each on 01f0989 and c6d046f1. Most were used for tuning.

| | 01f0989 | c6d046f1 |
| --- | --- | --- |
| `work_ratio`: median, worst | 84.7%, 74.6% | 89.1%, 78.8% |
| First token, median over the days: p50, p99 | 10.9 s, 43 s | 5.5 s, 65 s |
| Days with a pause over 10 s | 1 | 2 |

The mean gain is 3.5 ± 1.6 points. Three days lost: 1051 (-8.7; overloaded, with long prompts), 1048 (-6, with a pause of 18.5 s) and 1054 (-2).

## After the adaptive copies and the cheaper frames

Question: with copies that find their own rate, whole-frame encryption and urgent weights for a layer's only standby, do transfers end at real size, and does the crash's pause fall below 10 s?

**Answer, on 9131fb13, one run: the pause fell from 30 to 10.2 s, and the share rose only from 80 to 82%.** Again other machines, and again one with steal time, although all had passed a test of 8 s:
desk-23, of speed 0.85, lost 1.7 cores throughout, and desk-17 lost 0.5 after the render. desk-23 was the last machine but one in both runs, so a longer test with more spares is needed.

| | Healthy | Render on desk-01 | Crash of desk-15 |
| --- | --- | --- | --- |
| Duration; the same generated tokens at the ceiling | 30 s; 26 s | 240 s; 196 s | 150 s; 108 s |
| Share of the ceiling (`work_ratio`), longest pause | 92%, 1.0 s | 84%, 2.0 s | 77%, 10.2 s |
| Back at 80%: with prompts counted, by generated tokens | | 14 s, 23 s | 11 s, 54 s |
| Machines with transfers | 1 | 8 | 14 |
| Half, 90% and all of them had finished after | 21 s | 103 s, 205 s, 205 s | 136 s; not within the phase |
| Computing: decodes, prompts | 49%, 35% | 45%, 29% | 42%, 31% |
| Waiting for the previous stage | 16% | 25% | 26% |
| Sending: share of the link, mean and busiest | 27%, 48% | 27%, 48% | 35%, 58% |
| Of that, in MB/s a worker: activations, cache, weights | 15, 17, 2 | 14, 17, 4 | 15, 21, 11 |
| Disk busy: mean, busiest | 0%, 3% | 0%, 2% | 1%, 3% |
| CPU time beside the layers, cores a worker | 0.21 | 0.25 | 0.33 |
| Token gap: median, slowest 1% | 0.80 s, 0.96 s | 0.87 s, 1.34 s | 0.96 s, 1.66 s |
| Its parts: computed, queued, in hops or paused | 70%, 10%, 21% | 57%, 11%, 32% | 56%, 12%, 32% |
| First token: median, slowest 1% | 15 s, 70 s | 6.7 s, 68 s | 6.8 s, 57 s |
| Computed part of a prompt chunk's time on workers | 25% | 17% | 19% |
| Steal time in cores: median, maximum | 0.01, 2.0 | 0.02, 1.7 | 0.02, 1.6 |

No request failed, and a sample of 21,766 tokens equalled the reference. One wait for standbys in the warm-up timed out.

**What stands in the way.**

1. **Transfers end now**, after the render within 205 s, and weights move at 11 MB/s a worker after the crash instead of 4. Throughput did not follow: the workers still wait for the previous stage a quarter of the time.
2. **The crash's pause is a load of weights.** The plan was chosen after 0.7 s, and activated after 8 s.
3. **Hops and pauses are a third of the token gap after each fault**, against a fifth before. The plan after the crash had over 15 decode stages, several of one layer.
4. **Steal time moves layers.** Eight of the eleven cutovers after the crash followed desk-17's changing speed.

## Release 0.5.0

Question: the planner, the leader and the scheduler have changed since that run, and both earlier runs had a machine with steal time. On machines that pass a longer
test for it, does the pool keep 90% after the render, and reach 80% by generated tokens within 30 s? One machine's 128 GB cannot hold this pool.

**No answer: two attempts had overloaded hosts.** The best valid run stays that of 9131fb13 ([its timeline](real-size-9131fb13.png)).

The first attempt ran fcebc211. The 24 best of 28 machines had lost at most 2.5% in a test of 20 s on three cores. During the measurement, a worker lost about 0.5 cores at the median and up to 3.4,
so the short test predicts nothing. It cost 97 core-hours; watching the steal time during the warm-up would have saved most of them. The second attempt did that: after five minutes,
six workers lost 0.6 to 2.0 cores, and I ended it, at 31 core-hours.

| fcebc211, with that steal time | Healthy | Render on desk-17 | Crash of desk-16 |
| --- | --- | --- | --- |
| Share of the ceiling (`work_ratio`), longest pause | 66%, 2.2 s | 59%, 3.1 s | 61%, 6.4 s |
| Computing: decodes, prompts | 36%, 30% | 35%, 21% | 34%, 27% |
| Waiting for the previous stage | 34% | 42% | 39% |
| Token gap: computed, queued, in hops or paused | 52%, 16%, 32% | 48%, 16%, 36% | 47%, 21%, 32% |
| Moved layers | 33 | 210 | 80 |

It does show a pool whose desktops all change speed every few seconds. There were 35 cutovers in 420 s, most after an estimated slowdown to about 40% or its end. No request failed, and a sample of 19,886 tokens was exact.
Whether fewer moves would serve such a pool better is not known.
