# One simulator for faults and for performance

## Problem

The planner was tuned on a fluid model whose truth was the planner's own cost model. That model gave real-size.toml
93% of the ceiling and no replay; 24 real machines gave 52% and a full replay. A real run takes ten minutes and
24 cores, so nothing was tested with a second victim or a second pool. The seeded fault tests ([simulation.md](simulation.md))
ran the real code, but with patched module globals, a made-up compute thread, and a network without shared links.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The compute thread | The production thread function runs in a greenlet, and `Layer.forward` blocks in virtual time. | A simulated executor would repeat the ordering logic and the speed probe. A step function would constrain that logic. Greenlets also let disk reads and the testbed's blocking calls run unchanged. |
| Payloads | An array subclass over one read-only mapping ignores writes, and the transport delivers array views as a length. Headers are really encoded. | Dividing all sizes by 4,096 breaks every constant in bytes: a 16 KiB chunk would take 0.5 s. Skipping the headers' encoding would gain 4%, and let processes share mutable messages. |
| Warm-up, events, records | The classes of `bench`, on an abstract `Pool`. | A second implementation could differ in what it measures. |
| Many victims | `fork` after the warm-up and 20 healthy seconds. | Suspended coroutines and greenlets cannot be pickled. |
| Disk rate in the warm-up | The true rate. It adds up to 105 simulated seconds, or 9 s of CPU time for 12 nodes. | Lifting it, as for links: workers report the rate of their last three reads, and the planner would take a disk for eight times faster than it is. |

The fluid model is in commit b5c5961.

## The link model

The first model gave every frame an equal share of the link. The test is a hop of steady.toml at `--scale 16`, which
[replication.md](replication.md) measured on real processes.

| Model | Mean hop, ms | p90 | p99 |
| --- | --- | --- | --- |
| Real | 4.3 | 6.7 | 12.2 |
| Equal shares, with the token bucket's burst of 2 ms | 5.9 | 15.2 | 29.4 |
| Short frames queue in order, except on a saturated link | 6.0 | 17.3 | 33.9 |
| **Short frames queue in order, in up to half of a saturated link** (and 3 ms less wait behind other flows) | 3.9 | 7.2 | 21.9 |

**Wrong guess:** that fair sharing describes a microbatch. It fits a TCP window, so it enters the queue at once, and the
paced packets of five standbys wait behind it. With equal shares, 120 s of steady.toml reached 85% of the ceiling, against 88% without any delay or overhead.
Afterwards the fixed delay was raised by 0.2 ms, for the mean, and the interference from 0.2 to 0.3.

## Calibration

The simulated code is commit b5c5961, whose planner, scheduler and replication are those of release 0.1.0 (68d515b) apart from unused route fields,
with the final link model. The real figures are single runs of that release or of 15247cf, taken from its documents; their run directories
were not available. No real run was made for the fit. Percentages are shares of the ceiling.

Fitted on: the hops above; CPU time outside the layers (real 16%, simulated 15% at `--scale 16`; 40 to 56% against 41% at real size);
one flow's 77 MB/s; and, through the jitter, real-size.toml's healthy phase and its median busy share (83%).

| Run | Real | Simulated | Within 5 points and 0.5 s |
| --- | --- | --- | --- |
| steady (fitted; 600 s real, 300 s simulated) | 90.9%; pause 1.2 s; first token 7.2 s, p99 27 s | 91.6%; 1.4 s; 7.2 s, 27 s | yes |
| office-day, whole run | 86.5%; pause 1.9 s | 85.3%; 2.1 s | yes; phases not compared |
| real-size, healthy (fitted) | 81%; 1.2 s | 83%; 1.0 s | yes |
| real-size, render | 70%; 3.07 s; recovery 197 s | 67%; 2.25 s; 204 s | not the pause |
| real-size, crash | 16 layers without a warm standby; replay; 15% | 5 such layers; no replay; 71% | no |
| half-memory, healthy | 96% | 85%, 85% | no |
| half-memory, render | 67%; 3.02 s; no recovery (another run: 150 s) | 82%, 79%; 1.9, 2.0 s; 56, 70 s | no |
| half-memory, crash | 34% | 68%, 37% | one run of two |
| join, before and after (real: 6% steal) | 80%, 64% | 65%, 68% | after the join |
| busy-afternoon (real: 8% steal) | first token 10 s, p99 64 s; gap 1.0 s; pause 3.02 s | 13.6 s, 136 s; 1.18 s; 2.75 s | the pause; the median is 36% off |

real-size.toml was simulated with 26.8 GB a node, which is what its real workers offered. The steady, office-day and first half-memory
run predate the last change of delay and interference; the two half-memory runs differ only in that.

- **A 30 s phase cannot be matched.** Throughput follows the share of prompts in the window. The seconds of one simulated steady run ranged from
  65% to 104% within a minute without a fault, and the warm-up's timing decides where the window falls.
- **One planning decision decides a phase.** That small change of two parameters turned half-memory's crash from 68% into 37%.
  Real runs of real-size.toml also went both ways ([real-size.md](real-size.md)). Compare distributions, not single runs.
- **Unexplained:** after a render with little memory, real pauses were 0.8 to 1.1 s longer, and half-memory recovered later.
  Page faults and unmapping use a throttled node's quota, and the model has neither.

## Predictions for the planner with two routes

`--hardware separate-machines` was not changed for these. Each real run had one worker on each of 24 virtual machines, with the same commit
and scale as its simulation; `most_layers` and `layer:40` did not always select the same node. Each cell has the share of the ceiling and the pause.

| Run | Phase | Real | Simulated |
| --- | --- | --- | --- |
| real-size, ee21868, `--scale 1`, 8 cores (the simulation ended 30 s before the crash) | healthy | 90%, 1.1 s | 97%, 0.8 s |
| | render | 78%, 1.9 s; recovery 66 s | 68%, 2.2 s; none |
| real-size, 93154c4, `--scale 8`, 2 cores | healthy | 96%, 0.9 s | 90%, 1.0 s |
| | render | 90%, 1.2 s | 80%, 1.7 s |
| | crash | 68%, 2.5 s | 76%, 1.6 s |
| half-memory, the same | healthy | 84%, 1.3 s | 87%, 1.1 s |
| | render | 70%, 2.6 s; recovery 128 s | 83%, 2.3 s; 2 s |
| | crash | 60%, 2.8 s | 71%, 3.0 s |
| render, 5c89a0e, `--scale 16`, 2 cores | healthy | 90%, 1.0 s | 99%, 0.9 s |
| | render | 82%, 1.9 s | 92%, 2.1 s |

Nine of the ten pauses are within 0.5 s, but only one share is within 5 points. The errors reach 13 points and have both signs. The machines with 2 cores
spent 26% of the layers' CPU time outside them, against 15% in the model, and lost from 5 to 13% of their computing time, against 6% on every simulated node.
With that much CPU time for frames, longer losses and 5 ms of jitter, render gave 90% and 90%. One run does not justify new parameters, so they stayed.
The next step is steal time that differs between machines and comes in episodes of seconds; the real planner reacted to those.

## The planner of release 0.1.0 under the sweep

The same code, `--hardware one-machine`, disks without prefetched layers. The sample is 12 pools and 3 victims, not every victim of 20.

| Command (`layerpool sweep ...`) | Cases | Median | Worst | Missed |
| --- | --- | --- | --- | --- |
| `--pool-count 12 --victim-count 3` | 36 | healthy 75%; recovery 58 s; pause 1.0 s | 56%; never; 3.7 s | 12: 11 never recovered, 2 paused for over 3 s |
| `--fault render-crash --memory-ratio 2 --pool-count 6 --max-node-count 12 --victim-count 2` | 12 | recovery 14 s; crash pause over 15 s | never; over 15 s | 9: 7 replayed, 2 never recovered |
| `steady.toml --fault double-crash --victim-count 16` | 16 of 276 pairs | pause 1.2 s | 2.0 s | none |

Seven of the 11 that never recovered had half a stream for each node. Those pools were below 80% before the render, because the plan was
made for peak load.

## Speed

CPU time on a virtual machine whose 32 cores were all busy; an idle one was up to twice as fast. Three quarters of the profile are
production code, and no function has over 5%.

| Change | Before | After |
| --- | --- | --- |
| Merged cache segments, slots without a copy of the block table, stamps checked in one pass: 30 s of 6 nodes | 10.0 s | 8.3 s |
| The warm-up's backlog counts only requests older than 0.5 s: its step with two routes, in simulated time | 8 to 30 s | 0 s |
| Separate machines: prefill at 12% of the cost, with unlimited flows and a tenth of the delays; 12 nodes | 105 s | 24 s |
| CPython 3.14 from conda-forge instead of a 3.11 built without PGO: 30 s of 6 nodes | 7.6 s | 6.6 s |

What failed: a cost scale of 0.002 made the prefill step 2.6 times dearer, since decodes and their replacement prompts then outrun the
first prompts. At real size the usual 0.02 did the same, because replication could not keep up; lifting flows and delays alone left 94 s.
Huge pages for the heap gained nothing.

With the logic of release 0.1.0, whole runs of 24 nodes took 299 s (half-memory, 360 s), 461 s (busy-afternoon, 480 s), 667 s (office-day, 480 s)
and 522 s (real-size, 420 s), of which 90 s or more were the warm-up.
With two routes on separate machines, runs of 240 to 420 s took 279 to 597 s.
So on a busy machine a whole run takes 0.8 to 1.4 times its duration, and usually misses the goal of 1.

## The seeded fault tests on this simulator

They now run the production compute thread, speed probe and weight files, under CPU quotas too. Clients fail a seed on an error or a
refusal that the true state does not justify. A new invariant compares all copies of committed cache entries once a second. The planner seldom
gives these small pools two routes (229 computed layers in 40 seeds), so odd seeds draw random routes (1,985 in 100 seeds).

Two new planted bugs are detected: a standby that ignores a gap between two writers, and prompts that run on the decode route. A third, a freed
index that keeps its early ranges, was not detected in 100 s of seeds, and was dropped.

| Seed | Symptom | Cause |
| --- | --- | --- |
| 706 | A recovery never ended | A node with room for one layer kept the weights of its old layer, which the planner counted as cache only. |
| 408 | A drain never ended | The target needed an intermediate move that the planner never made. |
| 1503 | Two copies of an entry differed | A pull filled a layer while a replay computed it. The replay's epoch was revoked, and its output replaced the committed entries. |

Seeds 0 to 999 (7997e20) failed twice and 1,000 to 2,999 once. Seeds 3,000 to 4,799 (115ffe2) all passed. Each of the three faults has since
had a fix; only that of seed 706 was checked on the failing commit. A seed takes about 1.2 s of CPU time; 10,000 were not run on one commit.

The order of a set of connections made two runs of one seed differ, once short frames shared a queue. Those sets are now dictionaries,
and single packets do not lengthen a queue.

## Seeds 20,000 to 29,999

On 487b2ed, 9,999 pass. In seed 27298, the leader reported from 20 s on that the workers' memory cannot hold the model. It was right,
and the store's two restorations were unrelated: worker-2 still had its lowered limit. The simulator had queued one change of limits
while that worker was frozen, and a second one in the instant of its thaw. `Process` appended the suspended callbacks behind the
new one, so the older limit came last. Suspended callbacks now go first.

## Seeds 40,000 to 49,999

On b70ffef, 9,998 pass. Seeds 46807 and 47671 break the liveness rule. Both have `--cutover-mode revoke` and random routes: the test adds a prompt route that the planner
predicts to be several times slower, the planner removes it, and each of those cutovers discards the microbatches in flight. The annealing planner answered within 0.1 s, so
a cutover that can wait now comes at least 2 s after the previous one. Seed 47671 passes with that. In seed 46807 tokens then advance about once a second, but a queued request still has none after 240 s.
A prompt chunk took longer than the interval between cutovers, and each cutover discarded it, which no fixed delay prevents. A revoking cutover now waits until the oldest stream
and the first sequence to prefill have each received a token since the previous one. Both seeds are regression seeds.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### The model

Sizes, costs, speeds and rates come from the scenario. `--hardware` selects the rest from
hardware.py: `one-machine` (the default) stands for `bench --scale 16`,
and `separate-machines` for the real size on virtual machines with a round trip of 4 to 10 ms.

| Resource | Behaviour |
| --- | --- |
| Link, uplink | One queue for each direction. Short frames pass it in order. Longer ones get a max-min fair share of their path, and kernel pacing rates apply. Each frame also has a fixed and a random delay. |
| Congested link | With `one-machine`, a link that is saturated for 0.1 s has a standing queue, which delays every frame. A host queues two offload packets for each connection. A switch queues 30 ms and drops up to 13% of the packets, which costs round trips and retransmission timeouts. |
| CPU | Each thread has a core. Frames, bytes and disk access cost CPU time, and slow the computation a little. A throttle is a quota per 100 ms that all of these use up; the whole process then stops. |
| Disk | Reads share `pool.disk_mb_s`. Writes cost only CPU time. |
| Memory | The worker's own accounting enforces its limit. |
| Store | Needs a majority of the coordinators. The loss of its leader costs a 1.5 s election. |

Not modelled: congestion windows, the starvation of single flows, losses in handshakes and of acknowledgements, congestion with `separate-machines`,
queueing in an event loop, the CPU time of the planner and
the gateway, memory bandwidth, page faults, and machines that differ in their network or steal time.

### Accuracy

The parameters were fitted to real runs of release 0.1.0, and the queues to real TCP: `sudo .venv/bin/python benchmarks/shaped_links.py` sends the same traffic
through both. journal/simulator.md and journal/simulated-packet-loss.md have each comparison.

| Compared with single real runs | Share of the ceiling | Longest pause |
| --- | --- | --- |
| steady and office-day on one machine, whole runs of 0.1.0 | Within 2 points | Within 0.3 s |
| Phases of half-memory, join and real-size, with 0.1.0 | Up to 15 points apart; more where only one run replayed | Up to 1.1 s too short, without a replay |
| Ten phases on separate machines, with two routes | Up to 13 points apart, in both directions | Nine within 0.5 s |
| `two-switches.toml`, whole run | Within 5 points | 8.5 and 10.1 s, against 11.2 s |
| `slow-ports.toml` after its ports slow down | 30 and 38%, against 63%, with other plans and commits | 6.6 and 3.5 s, against 3.8 s |

The mix of prompts in a short phase, or a single planning decision, can move a result by 10 points. Compare several seeds or victims,
and confirm a result with `bench`.
