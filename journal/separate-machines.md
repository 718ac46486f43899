# Two routes on separate machines

## Problem

The planner with a decode route and a prompt route was tuned in the simulator and on one machine. These are all its
runs on separate machines, good and bad. The code changed between
them, and each figure is from one run, so the tables cannot attribute a gain to one commit.

**Result: every compared token is exact, and no render or single crash paused a stream for 3 s in the last runs.
On 081adcb, the return to 80% within 60 s held in two of three real-size runs and in two of three half-memory runs;
the other two never recovered. Neither did the one real-size run of the later 82c1542.** One run of 235f327 at
`--scale 8` held 80% in every phase, but its render hit a node without decode layers. Joiners add little, the
loss of six desktops needed a replay of over 270 s, and the one run with 300 desktops was invalid.

## Method

Each pool had 24 worker machines, three coordinators, the origin and the load generator on machines of their own:
`testbed-host` and `bench --attach` as in docs/testbed.md, default settings, cgroup throttles. Several pools ran at
once on disjoint virtual machines that share their hosts. Another victim is a copy of the scenario with only the
throttle's target changed. Scores come from the client's raw record, by a script that is independent of the report;
percentages are shares of the ceiling. Recovery is the time until a 10 s window and the rest of the phase reach 80%.

| | `--scale 1` | `--scale 8` and 16 |
| --- | --- | --- |
| Worker machine | 8 cores, 32 GiB | 2 cores, 8 GiB |
| Memory | The workers' own check lowered 30 GB to 26.6 to 26.9: 7 layers | As the scenario says, but at most 6.4 GB: 102 of 128 GB at `--scale 16`, except in office-day |
| Links | 1 Gb/s throughout; run 5 lifted the limit for the prefill step | Limited to the scaled rate, except in the prefill step |
| Round trip, median of 24 links | 3.1 to 3.6 ms | 2.9 to 3.6 ms |
| Request and 512 KiB answer, scaled | 11.6 to 14.6 ms | 12.4 to 14.2 ms |
| 100 MB, scaled, all links at once | Medians of 62 to 107 MB/s, the slowest link 35 | Medians of 112 to 121 MB/s, the slowest link 85 |

The bulk rate at `--scale 1` is below that of real-size.md (123 MB/s). This probe also loaded each machine in both
directions and wrote to new memory, so the two are not comparable. Traffic crosses tunnels that use the machines'
cores. The load generator waited at the start and the end of the prefill step while the limits changed, so that
step lasted up to 200 s longer than `bench` makes it.

**Steal time matters on two cores.** A machine that loses 0.5 to 0.9 cores is really slow, and the planner treats
it as a render. The tables give the median and the maximum over the workers' machines, in cores.

## The last runs

### real-size.toml at `--scale 8` on 235f327

One run of the unchanged scenario on 2-core machines, with no other pool beside it. **It reached 80% in every phase,
under easier conditions than the run of 82c1542 below.** All 280,102 compared tokens were exact. No request failed or
was refused: 737 completed and 815 were cancelled by the load generator, both counted with the warm-up.

| Phase | Victim | Rate | Recovery | Pause | Fewest running streams | Moved layers |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy | | 98% | | 0.9 s | 391 | 0 |
| Render | desk-22 | 90% | 0 s | 1.3 s | 387 | 15 |
| Crash | desk-15 | 81% | 18 s | 2.3 s | 389 | 103 |

The first token took 6.8 s at the median, and 35 s at p99. The workers' steal time was 0.01 cores at the median and
0.09 at most, the round trip 3.0 ms, the 512 KiB answer 12.5 ms, and the bulk rate 119 MB/s, with 115 on the slowest
link. The report's steal ratio of 15.9% is that of the load generator's mostly idle machine, which lost 0.03 cores.

- **The render hit the prompt route.** `most_layers` chose desk-22, which owned eight prompt layers and no decode
  layer, as in run 2 below (90%, 0 s). The run therefore does not test the miss of 82c1542, whose victim owned the
  first seven decode layers.
- **A node held eight layers, against seven at `--scale 1`.** The 200 MB for a worker's runtime count as 1.6 GB at this
  scale, so the limit was 31.6 GB instead of about 26.8.
- **The crash kept both routes, and passed narrowly.** The revocation moved 23 layers, and four more cutovers moved
  80 by 326 s. The one of 280 s had a predicted gain of -4.0%. Single 10 s windows fell to 74% after the recovery,
  and the last 30 s reached 90%. From 326 s, the healthy desk-08 owned no layer.
- **The warm-up had no cutover after the first plan, and no timeout.** Loading the standbys took 117 s over limited
  links, and the prefill step 46 s.

### Real size on 82c1542

One run of the unchanged real-size.toml at `--scale 1`, with no other pool beside it. **It missed 80% in every
phase, the healthy one included.** All 352,402 compared tokens were exact. No request failed or was refused: 1,756
completed and 819 were cancelled by the load generator, both counted with the warm-up.

| Phase | Victim | Rate | Recovery | Pause | Fewest running streams | Moved layers |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy | | **73%** | | 1.3 s | 389 | 27 |
| Render | desk-01 | **71%** | **never** | 2.0 s | 389 | 32 |
| Crash | desk-19 | 76% | never | 2.1 s | 388 | 41 |

The first token took 7.7 s at the median, and 49 s at p99. The machines were like those of 081adcb below: steal time
was 0.08 cores at the median and 0.45 at most, the round trip 3.3 ms, the 512 KiB answer 13.2 ms, and the bulk rate
113 MB/s, with 50 on the slowest link. The leader's machine lost 0.24 cores. The warm-up's last wait for standbys
was again cut off after 30 s.

| Time | Cutover | Moved layers | Predicted gain |
| --- | --- | --- | --- |
| -373 s | The healthy desk-23 is revoked; one route remains | 77 | |
| -23 s | The prompt route returns | 71 | 38.6% |
| 6 s | Both routes are rebalanced | 27 | 10.5% |
| 31 s | desk-01 gives its decode layers 0-6 to desk-07 and desk-21, and takes their prompt layers | 19 | |
| 90 s | The target of 40 s: desk-01 keeps five prompt layers | 7 | 9.6% |
| 131 s | The target of 99 s: desk-01 keeps two, and desk-07 takes a fourth decode layer | 6 | 6.1% |
| 270 s | desk-19 is revoked; both routes remain | 19 | |
| 280, 333 and 386 s | Steps towards the targets of 280 and 343 s | 1, 7 and 14 | -0.4%, 4.3% and 2.6% |

- **A healthy node was revoked in the prefill step.** The heartbeats of desk-23 were late while it sent 70 to 80 MB/s.
  Its control connection stayed open, it lost under 0.25 cores, and it was a spare within 2 s. The records do not show
  whether its link or its event loop delayed them. The warm-up disables rebalancing, so the pool kept one route for
  350 s, and the step took 354 s against 155 s on 081adcb.
- **The healthy phase had twice the prompt load of 081adcb's first run**: 638 against 320 tokens/s, counted at each
  stream's first token. The decode route computed 550 tokens/s from 8 to 29 s, and only about 400 were generated.
  The phase also began 23 s after the return to two routes, so it does not show a steady state.
- **After the render, layers 0-5 of both routes stayed on the three slowest nodes.** From 131 s, desk-07 (speed 0.25)
  ran four decode layers and was 95% busy. Before the crash, the next decode stage was 80% busy, and the other eleven
  39% to 68%. The cutover of 131 s lowered the rate from 405 to 377 tokens/s. The leader set no further target, and
  no weights were copied in the 135 s before the crash. One run cannot tell how much of this follows from the
  placement that the revocation left, and how much from the victim: the run of 081adcb with `layer:0` also missed,
  but its first run recovered with a victim that owned the same layers.
- **The crash kept both routes**, and moved 19 layers where five of the six revocations on 081adcb moved 61 to 77.

### Several scenarios on 081adcb and c049d5c

Commit 081adcb. No request failed or was refused, and at least 382 streams ran throughout.

| Scenario | Victim | Healthy | Render: rate, recovery, pause | Crash: rate, pause | Steal | Tokens compared |
| --- | --- | --- | --- | --- | --- | --- |
| real-size, `--scale 1` | desk-23 | 100% | 81%, 17 s, 1.7 s | 73%, 2.0 s | 0.06, 0.57 | 299,740 |
| the same, `layer:0` | desk-16 | 95% | 77%, **never**, 1.8 s | 64%, 2.1 s | 0.08, 0.49 | 294,357 |
| the same, `desk-03` | desk-03 | 82% | 88%, 24 s, 1.3 s | 65%, 1.8 s | 0.09, 0.66 | 333,360 |
| half-memory, `--scale 16` | desk-19 | 91% | 81%, 1 s, 2.3 s | 64%, 2.7 s | 0.02, 0.21 | 373,854 |
| the same | desk-14 | 83% | 79%, 37 s, 2.0 s | 68%, 2.5 s | 0.01, 0.07 | 448,361 |
| the same | desk-14 | 83% | 70%, **never**, 2.6 s | **58%**, 2.6 s | 0.02, 0.09 | 377,187 |

The first token took 6 to 9 s at the median, and 25 to 60 s at p99. At real size, the steal time is above the range
of real-size.md (maxima of 0.32 and 0.37), and the warm-up's last wait for standbys was cut off after 30 s.

- **Both misses have one cause.** The throttled node took its slow standby's prompt layers, and kept 5 to 7 of them
  at real size and 8 to 12 with half-memory. It was saturated while other prompt stages idled, so prompts
  overflowed to the decode route. The half-memory pool copied no weights in the 165 s after the render.
- **A crash usually leaves one route.** Five of the six revocations moved 61 to 77 layers, and no pool returned
  to 80% in the remaining 150 s.

Commit c049d5c, `--scale 16`, one run each. No request failed.

| Scenario | Healthy | After the faults | Tokens compared |
| --- | --- | --- | --- |
| gray-failure | 100% | 85% overall; longest pause 3.5 s. Only the two faulty nodes were excluded, each at the first try. | 378,198 |
| rejoin | 77% | 66% and a pause of 2.3 s after the loss; **64%** after the return. | 437,410 |
| power-strip | 97% | First loss (the selectors named two nodes): 68%, 2.3 s. Six more desktops: a replay, **20%**, a median pause of 182 s, and streams still paused when the run ended 270 s later. | 288,513 |

The partition of gray-failure was applied from outside; its time in the record is the scheduled one.

### 300 desktops

company.toml with 30 joiners at 150 s, at `--scale 16`: five workers on each of 66 machines, as in scale-300.md.

1. **081adcb took 131 s to start, and lost 47 leases.** A pipeline without a plan ran twenty steps of its search in
   each tick. Three or four of them blocked a coordinator's event loop until its lease expired, and the next leader
   began again. With slices of at most 30 ms (dc69fe5), the pool started in 89 s and lost no lease in that time.
2. **The run with that limit is invalid.** 71 of 72 machines read the start of the measurement 82 to 177 s late. The
   kills came 35 s late, and waves of detected slowdowns suggest that machines kept the warm-up's 2% cost for a part
   of the run. Its figures (5,725 tokens/s, a pause of 62 s, 18,460 moved layers) therefore say little. Its 4,473,068
   tokens were exact, and no request failed. The likely cause is that each poll of `GET /admin/keys` read the usage
   twice under one lock. The testbed now polls without the usage; that has not run at this size.
3. **The coordinators are saturated.** Four of five event loops took 0.84 to 0.98 cores throughout, against 0.5 to
   0.8 in scale-300.md, and one lease expired under load. In a 24-node leader after a crash, the search was 35% of
   the samples. Each pipeline searches on its coordinator's loop, so the slices need a limit for each coordinator,
   or a process of their own.

## Earlier runs

No compared token was wrong. Pauses are the longest of their phase.

| Run | Scenario, scale | Commit | Healthy | Render: rate, recovery, pause | Crash: rate, pause | Steal | Tokens compared |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | half-memory, 8 | 93154c4 | 84% | 70%, 128 s, 2.6 s | 60%, 2.8 s | 0.03, 0.16 | 886,700 |
| 2 | real-size, 8 | 93154c4 | 96% | 90%, 0 s, 1.2 s | 68%, 2.5 s | 0.02, 0.18 | 791,437 |
| 3 | render, 16 | 5c89a0e | 90% | 82%, 2 s, 1.9 s | | 0.02, 0.33 | 763,184 |
| 4 | the same, `replication_link_share` 0.35 | 5c89a0e | 97% | 82%, 2 s, 2.5 s | | 0.01, 0.21 | 831,382 |
| 5 | real-size, 1 | ee21868 | 90% | 78%, 66 s, 1.9 s | 61%, 2.4 s | 0.06, 0.25 | 320,198 |
| 6 | half-memory, 16 | ee21868 | 78% | 79%, 150 s, 1.5 s | 68%, 2.5 s | 0.01, 0.17 | 352,362 |
| 7 | office-day, 16 | ee21868 | 84% | 72% overall; 2.95 s | 63%, 3.6 s | 0.02, 0.25 | 339,667 |
| 8 | real-size, 8, `layer:0` | 53780ed | 87% | 69%, never, 2.2 s | 68%, 2.0 s | 0.02, 0.67 | 251,796 |
| 9 | real-size, 8, `layer:79` | 53780ed | 100% | 77%, never, 2.0 s | 71%, 2.2 s | 0.02, 0.12 | 326,494 |
| 10 | half-memory, 16 | 115ffe2 | 89% | 85%, 1 s, 2.4 s | 67%, 2.7 s | 0.01, 0.18 | 626,000 |
| 11 | real-size, 1, `layer:0` | 40de537 | 84% | 75%, 175 s, 1.8 s | 69%, 2.4 s | 0.05, 0.56 | 293,461 |
| 12 | join, 16 | 0ca0a63 | 90% | after the joins: 75%, never, 1.1 s | | 0.02, 0.47 | 312,610 |
| 13 | crash-cold, 16 | 0ca0a63 | 90% | | 88%, 2.6 s | 0.03, 0.10 | 435,000 |
| 14 | office-day, 16 | 0ca0a63 | 90% | 77% overall; 2.7 s | 63%, 3.01 s | 0.03, 0.56 | 329,195 |
| 15 | real-size, 1; stopped at 125 s | b6c34bb | 513 to 565 tokens/s | 346 to 436 tokens/s, not within 75 s | | | not compared |

In run 1 the 64 GB nodes had 51 GB, and two requests failed. Run 2's `most_layers` chose a node of the prompt
route. The four selectors of run 13 named only two nodes, and no replay was needed. A render and an office-day on
93154c4 were abandoned in the warm-up.

## What they found

**The prefill step is bound by the links** (runs 1 and 2). With limited links it advanced at about 2,100 tokens/s,
and took 466 and 539 s although the limits were lifted after about 280 s. Two of four pools also excluded healthy nodes
whose connection tests timed out in the queues. From 5c89a0e on, with free links, it took 16 to 47 s at the smaller
scales, and no connection test excluded a healthy node again.

**A queue that lacked memory starved the busiest key** (run 1). The cache held 440,000 tokens, and about 20 requests
waited, which was below the share at which the planner grew it. Two of them failed after 600 s. The cache now grows
when requests wait long, and overdue requests are promoted; no later run had an error.

**Wrong guess: third copies overload the decode nodes' links** (runs 3 and 4). Cache traffic was 500 to 550 MB/s
in both. The runs differed in their plans: nine decode stages, up to 97% busy beside a prompt route at 25% to 36%,
against ten stages.

**One long prompt on the decode route costs 16%** (run 11). Generation fell from 545 to 455 tokens/s for at least
24 s, while the prompt route computed at most a third of what it could. This is inferred from the stages'
activation bytes. A small backlog now overflows only short prompts.

**The pool flipped between two routes and one** (runs 5, 7, 8, 9 and 13). A prompt node that slowed for seconds, or
a step towards a target, moved 65 to 78 layers and often moved them back within 7 s. 78392a5 keeps the prompt route
unless its removal gains much.

**Short slowdowns were detected without a cause** (runs 1, 3 and 4): five times with under 0.1 cores of steal time,
each followed by up to 47 moved layers. A moderate slowdown now needs persistence and a probe.

**Recovery waits for one or two copies** (runs 5, 9, 11 and 15). With seven layers a node, the victim's decode
layers fall to a slow standby, and the victim takes that node's prompt layers. Both are then saturated.

| Run | Copy began after | Copy | Rate into the receiver |
| --- | --- | --- | --- |
| 5 | 9 s | One layer, 60 s; its cache came from the throttled node | 55 MB/s |
| 11 | 53 s | Three layers to one node, in series; no cutover before the last | About 95 MB/s |
| 15 | About 6 s | One layer between two decode nodes, over 75 s | 40 to 52 MB/s |

081adcb removed the pacing of urgent copies on the decode route after run 15.

**A throttled worker missed heartbeats while it freed or loaded layers** (run 5), and was excluded four times.
88964d2 paces that work; run 11, which still lacked it, had no exclusion either.

**Joiners added nothing in 180 s** (run 12). The first targets gave the three of them one layer, the target changed
seven times, and each received 1.8 to 4.6 GB of weights over a link that allows 20.

## Where the healthy pool's time goes

In run 5, decode stages were busy for 68% to 92% of the time, and prompt stages for 64% to 90%. The event loop took
0.15 to 0.27 cores beside them, and the leader's coordinator 0.38. A worker sent 17 to 44 MB/s. Busy time exceeded
the kernel's CPU time by 2% to 5% on eight cores, and by up to 15% on two.
