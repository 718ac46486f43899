# A replay, and the copies that avoid one

## Problem

`replay.toml` kills every holder of the caches of layers 34 to 45 at peak load. The goal is half of the streams within 80 s, and all within
260 s. Before this work the first stream resumed after 104 s, half of them after 267 s, and 84 of 386 not within 470 s.
In `power-strip.toml`, the loss of one circuit needed a replay, although every node names its circuit.

All figures are single simulated runs unless they say otherwise. The victims follow from the plan, so only rows of one table compare.

## The roofline

Six nodes with 27% of the speed die. 426,000 tokens pass 46 layers at 0.105 ms each, which is 2,060 s at speed 1. The shorter half of the
streams has 27% of the tokens.

| Limit, each added to the previous | Half | All | Cause |
| --- | --- | --- | --- |
| The remaining speed, 10.45 | 53 s | 197 s | |
| One stage for each node | 66 s | 243 s | The 34 later layers need nodes that have their cache: four, with a speed of 2.0. |
| Whole layers | 80 s | 295 s | A node of speed 0.3 takes one layer or two. The slowest stage is 6.6 layers at speed 1, against a mean of 5.4. |
| The fixed cost, and the resumed streams' tokens, at a gap of 1.6 s | 92 s | 390 s | Measured. Each takes 10 to 15% of the slowest stage. |
| The weights, with the disks of a first hour | 142 s | 450 s | Measured. A node of speed 1 needs six layers, at 15 s each. |

So the goal is out of reach for one route when a quarter of the speed is lost, even with full disks.

The disks hold so little because the testbed enables prefetching only when the measurement starts, and a busy node prefetches at 15 to 35% of
its link: under half a layer by the time of the crash. Prefetching also prefers the layers next to a node's own, whose holders die together.

## Changes

The same six victims, each change added to the previous:

| Change | First stream | Half | All |
| --- | --- | --- | --- |
| None | 104 s | 267 s | 84 not within 470 s |
| A plan for the replay; microbatches sized for rows that exit early | 102 s | 245 s | 73 not within 470 s |
| Each layer's weights on a distant node | 86 s | 244 s | 48 not within 470 s |
| A job ends where its rows exit; no copies during the replay | 60 s | 142 s | 450 s |

The predicted time to load also varied from 41 to 82 s with the search's random numbers, because the search ignored which node had to upload. A price
on copies with few sources gave the same plan quality for five of six seeds.

- **The plan** (`planner/replay.py`). A later layer counts 0.2 to 0.3 of a replayed one. A local search over the node order runs at eight limits on the downloads, with a
  sum of sixth powers in place of the slowest stage, which has too many ties. It takes 0.3 s.
- **Distant weights.** Most of the lost layers existed only at the origin, which needs 15 s for each. An idle pool now spreads one copy of each layer round-robin over distant
  nodes with spare memory, and from there they reach the disks. That lengthened the testbed's warm-up by 2 to 20 s. A pool without spare memory gets none.
- **Rows exited only at the end of a stage.** The node with layers 45 to 48 computed all four for every replayed token, and was the bottleneck.
- **Copies.** The usual search began to prepare two routes at once. Its copies filled the links, and the replay ran at about 700 tokens/s. Without it, the standbys' copies
  still cost 20% (1,020 against 1,280 tokens/s). Now only layers with one copy get a standby, for roughly 7%; the fourth row has no such standbys.

With a later planner, the holders were seven nodes with 33% of the speed:

| | First stream | Half | All |
| --- | --- | --- | --- |
| The first plan stays | 8 s | 144 s | 11 not within 580 s |
| **The search continues during the replay** | 8 s | 149 s | 565 s |

That plan started after 8 s with a slowest stage of 9.0, and left two fast nodes idle. The copies for 7.3 took 240 s, and then gave 24%.

At commit 92ccddc, with the warm-up's wait for standbys cut from 30 to 2 s to save simulation time:

| Disks | Victims, and their share of the speed | First stream | Half | All | Longest later pause |
| --- | --- | --- | --- | --- | --- |
| Of a first hour | 7, 32% | 33 s | 139 s | 478 s | 2.6 s |
| `disk_gb = 200` | 6, 25% | 19 s | 101 s | 397 s | 2.3 s |

`steady.toml` ran at 107% of the ceiling for 90 s, with and without the distant weights.

## Tried and left

| Option | Result |
| --- | --- |
| A gap of 2.1 s for resumed streams | About 7% faster, but pauses of 2.86 and 3.05 s in the first seconds. With full disks: 20, 100 and 384 s. |
| More microbatches than the timing predicts | No change. The slowest stage is already 97 to 100% busy. |
| The usual standby placement for the replay's plan | It evicted the later layers' caches that the next plan needs, and copied dozens of others. |
| Holding any plan while replays are pending | Replays of preempted streams would stop the rebalancing for good. Only a plan made for a replay is held. |
| A second route for the replay (not built) | Each route needs all replayed layers, so every node would download twice as many. A route that ends at the last lost layer avoids that and could use the later layers' nodes: at most 19%. |
| Computing the layers before the lost ones while the weights load (not built) | About 12% of the work, and 1.2 GB of buffered activations. |

After the replay the later layers are overloaded. The next plan came 30 to 45 s later, and 90 s after the replay the pool ran at 60 to 65% of the ceiling,
with the requests that had queued meanwhile.

A pool of eight real processes replayed 47 streams with exact tokens, and later paused them for at most 2.2 s.

## Failure domains

In `power-strip.toml`, two nodes of one circuit owned layers 37 to 41 on both routes. The copy in another domain was a repair of the lowest
class, and the last-copy rule did not know domains. 300 s after the first loss, one layer still lacked it.

| Change, each added to the previous | Last layer in two domains, after the first loss | After the second loss | Its pause |
| --- | --- | --- | --- |
| None | Not in 300 s | 12%: a replay | over 90 s |
| That copy is urgent, counts as the last standby, and may lie apart from the node's stages | 245 s; 181 s on separate machines | 65%; 62% | 2.0 s; 1.8 s |
| A price of 0.2% for each layer with two owners in one domain | 102 s | 87% | 1.8 s |
| The planner's annealing search | 89 s; 100 s | 84%; 81% | 2.5 s; 2.6 s |

The shares cover 70 s in the second row, 150 s in the third and 270 s in the last. In the third, the first loss named only one node.
On one machine, the healthy pool ran at 106 to 111% of the ceiling in all of them, so the price costs nothing measurable. Pools without labels are unaffected.

The surviving owners' links bound the repair: one node had to send five caches of 1.7 GB beside its activations. More distant cache-only copies
would need the same links all the time, and a node can use only one run of layers in a failover, so they were not built. Making copies within the exposed domain
less urgent changed nothing.

## Without standbys

With `--standby-mode off`, the throttled node of `render.toml` sends five or six caches over its link, which takes 85 to 100 s. A prefetch that had started
before the slowdown kept reading weights from it, with a quarter of that link. A download now leaves a source that becomes throttled. The last cutover came
after 136 s before that change, and after 107 s with it and the annealing search. Throughput then stayed at about 76% for the next 50 s, while the queued
prompts drained, so the goal of 80% in 120 s is still missed. The longest pause was 2.6 s.

## With two lanes and the delay cost

One simulated run of b1cbf4b1 with `disk_gb = 200`. The holders were ten desktops with 41% of the speed, where the goal of 90 s and 300 s assumes 27%.
442,000 entries pass about 50 layers, so all remaining speed would need 76 s for half of the streams and 280 s for all.

| First stream | Half | 90% | All | Interrupted streams with an error |
| --- | --- | --- | --- | --- |
| 16 s | 146 s | 353 s | 506 s | 0 of 381 |

Three requests of the busiest key, which had no token at the crash, ended after 600 s without one.

| Where the time went | |
| --- | --- |
| 0 to 15 s | Loading weights |
| 15 to 80 s | The desktops were 20 to 50% busy. The plan moved layers 8 to 14, and their caches filled one link for 30 s, although the replay recomputes them. New entries queued behind those copies, which caused a revocation, and then apparently a late handover: the prompt route was unused for 30 s. The first suspension now lasts 5 s. |
| From 220 s | Those with replayed layers were 85 to 100% busy, and the others 43 to 80%. The decode route, with 290 resumed streams at a gap of 1.6 s and its part of the replay, took up to half of a node's time. |

**The last replays were overtaken.** Once their chunks were issued, the queued new prompts started, and the short ones passed those chunks at every worker for up to 40 s.
No short chunk of a new request is now issued while a replay's chunk is in flight. In the queue model, with the goal's loss of a quarter of the speed and a plan at once:

| Two seeds | Half | All |
| --- | --- | --- |
| b1cbf4b1 | 75 s, 79 s | 323 s, 350 s |
| The larger window; one seed | 75 s | 336 s |
| And no overtaking | 75 s, 77 s | 302 s, 335 s |

All remaining speed would need 186 s. The rest is the resumed streams, and the desktops that have few replayed layers.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### A replay

A recovery waits for the copy of a cache from an owner that has stopped for its pause or has evicted its weights, if that ends sooner than the replay.
Both times follow from the measured links and speeds. A stalled copy counts with twice its stall, and is given up after 12 s. The other links rebuild standbys meanwhile.

A recovery frees no warm copy before its search has ended, and searches again whenever one is lost.

If every copy of some layer's cache is lost, all streams recompute the layers up to the last lost one, shortest stream
first. Their owners then need only weights. The same score and search apply, with a load of mostly prompts on those layers,
so any node with room may get some of them. That load returns to the measured one as the streams resume.

Both routes replay. The last replay takes the prompt route, unless that is far slower.
Resumed streams get a token about every 1.6 s until the replay ends. A stream that reused a prefix is recomputed in all layers.

The fullest copy of each surviving layer stays in memory during a replay, with its weights if they fit. If the lost owners return with their cache, they first pull what the resumed
streams have added, for up to 5 s. One more recovery then gives each layer to its fullest copy, and the streams continue from there. That does not help
a stream that reused a prefix or was preempted meanwhile, and a new leader keeps only the layers after the last lost one.
