# A second route for prompts

## Problem

With one route, steady.toml ran at about 91% of the ceiling. A third of the bottleneck's time was the fixed cost of
microbatches: 24 stages need about 26 of them in flight, so each has some 30 tokens. Prompts are almost half of the tokens and
do not care about latency, yet they travelled in those small microbatches. Meanwhile every standby held a layer's weights and cache, and
computed nothing.

Two models gave the figures below. The *queue model* is the real `Scheduler` in front of tandem queues with
steady.toml's speeds and lengths, exponential hop jitter, and no memory limit or replication; each figure is the mean of two
seeds of 540 to 840 s. The *simulator* is `layerpool simulate`, one run each.

## Designs

| Queue model, tokens/s | Jitter 1 ms | Jitter 5 ms | First token, p50 and p99 |
| --- | --- | --- | --- |
| One route of 24 | 535 | 468 | 5.5 s, 46 s |
| Two full routes of 12, each with half of the streams | 572 | 541 | 5.2 s, 31 s |
| **10 decode, 14 prompt** | 649 | 617 | 6.1 s, 23 s |
| 12 decode, 12 prompt | 654 | 619 | 7.6 s, 29 s |

Two staggered full routes and two independent pipelines are the same queues; they differ only in who is whose standby. They gain
7%, from finer partitions and less jitter. They cannot gain more, because the streams halve with the stages, so a microbatch is as small
as before. Only prompts can be batched beyond that. They were therefore not built: `Route` and the per-route checks leave room for them,
but the scheduler has one decode budget.

In the simulator, with fixed routes and ample memory, one route gave 89.5% of the ceiling and 12 + 12 gave 112.2%. With the scenario's
memory and the planner's 10 + 14 it gave 109.0% over 300 s, and 97.8% with `--hardware separate-machines` (95.4% with a cap of 1.4 on the latency weight).

## The handover

The decode owners get a prompt's cache by replication, up to 0.2 s after it is computed. Options:

- **Issue the last token at once, and let it wait at the worker.** That blocks some 30 running streams in the same microbatch.
- **A microbatch of empty rows along the decode route.** It reuses routing and cutovers, but a lost one looks like a stall and gets a healthy node excluded.
- **A query to each decode owner** (chosen). Workers keep no state for it. The leader repeats it until every stage of the newest
  plan has confirmed, and computes the rest on the decode route if nothing arrives for 10 s.

A sequence never moves from the decode route to the prompt route. That would need the same evidence in the other direction, and
without it a new prompt route may start with an empty cache. So the decode route takes the shortest prompts of a backlog.

Commit order became per sequence. With one order for all, a chunk that needs 4 s would hold back every token.

## Dividing the prompts

The first rule left the prompt route 1 + 1% of the streams' number of prompts, at most 6 s of work; the rest went through the
square-root rule of [scheduling.md](scheduling.md). Queue model, 12 + 12, one change at a time:

| Change | Tokens/s | Prompt route busy | First token |
| --- | --- | --- | --- |
| none | 643 | 92% | 7.0 s, 21 s |
| 12 s instead of 6 | 649 | 95% | 7.1 s, 26 s |
| 12 s and 2% | 655 | 98% | 8.0 s, 29 s |
| A chunk passes the route in 3 s instead of 4 | 640 | 93% | 5.9 s, 21 s |
| Pacing at 95% of the predicted time instead of 85% | 642 | 92% | 6.9 s, 21 s |
| The decode route's prefill rate decays over 5 cycles instead of 100 | 647 | 93% | 7.1 s, 26 s |

Throughput and the first token trade almost linearly. The choice is 12 s, 14 prompts at 400 streams, and 3.5 s.

With few streams the limit is lower. In the simulator, busy-afternoon.toml's median first token was 8.1, 6.9 and 6.6 s with 12, 4 and 2 s at 8 streams,
and its median gap 0.33, 0.36 and 0.42 s (one run each; the first on an earlier commit). The choice is 4 s.

Mistakes on the way:

- At real size one long prompt overflowed and stayed on the decode route for over 24 s, at 16% of the throughput, while the prompt route ran dry. With 400
  streams, a small backlog now overflows only prompts of up to 750 tokens. The queue model's mean barely changes (653 to 656 tokens/s); it was not run again at real size.
- With 40 streams the first rule overflowed at two waiting prompts, and doubled the gap while the prompt route idled. The reserve is now 3 prompts from 8 streams on.
- A single prompt of more than 12 s counted as a backlog, and the decode route took all of it.
- Pacing by the timing alone held the route to its true-cost rate during the testbed's warm-up, whose costs are scaled down
  while the planner does not measure. Pacing now follows the measured round trip when that is shorter.

## Nodes on both routes

A chunk runs there as one job per layer, so the compute thread needs no preemption. A decode still waits for half a layer of a chunk on average, and
the prompt route's 15% share comes out of the decode bottleneck. The planner's first plans for steady.toml shared four to eight
nodes and reached 100% where the disjoint plan had 112%, though its decode stages were less even too.

Smaller chunks on such routes did not help. On a pool of five with 40 streams and a render, a token cost of 14, 7 and 3 times the fixed cost gave
97%, 87% and 88% of the ceiling (one run each, and the plans differ).

## What is left between the model and the measurement

A closed-form model with perfectly even prompts gives 684 tokens/s for 10 + 14.

| Step | Tokens/s | Cause |
| --- | --- | --- |
| Closed-form model | 684 | |
| Queue model | 649 | Seven of 400 clients wait for a first token, 4% of the prompt tokens overflow to bound that wait, and hops take 2 ms more. |
| Simulator, 12 + 12 | 626, against 643 in the queue model with the same rule | Replication, event loops, uneven layers and speed noise |

The decode bottleneck is 98 to 99% busy, so more even microbatches or another count can gain at most that; caps of 1.15 and 1.4 on
the latency weight differ by 0.2%. `WorkerNode` spends 0.17 ms of CPU on a job of 33 rows and 8 layers, which computes for 45 ms. The largest
loss is still the fixed cost, 27% of the decode route, and only fewer and faster decode nodes lower it.

## A replay

400 streams lose layers 34 to 45 with four of 24 nodes. All remaining speed would need 167 s. Queue model, one seed, without the time to load weights:

| Routes | Half of the streams | All |
| --- | --- | --- |
| One | 98 s | 449 s |
| 9 + 11 | 87 s | 390 s |
| 9 + 11, the prompt route's nodes all on layers 0 to 45 | 72 s | 305 s |

Both routes replay at once, shortest first, and each row exits after layer 45. The rest of the distance is placement: nodes past that layer
idle, and resumed streams take a growing share of the decode route.

In the simulator, crash-cold.toml killed all seven holders of layers 34 to 45, which had 29% of the speed. The first stream resumed after 91 s, when the lost weights
had arrived, and half of them after 259 s. 35 of 387 had not resumed after 555 s; resumed streams paused at most 2.95 s. The plan had one route, and its nodes past layer 53 were 25% busy.
Planning with the layers past the last lost one at 0.3 times their cost gained nothing (278 s for half): with empty disks, that plan's transfers took 390 s.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Routes

A plan has one or two **routes**. Each is a sequence of stages that covers all layers, so each (epoch,
route, layer) has one owner. A node may own several stages of each route; each stage costs a hop.

| Route | Computes | Microbatches |
| --- | --- | --- |
| Decode | Running streams. Prompts too, if they are very short, or if the prompt route is absent, has a backlog, would be much slower, or would take long to pull their reused prefix. | At most about one for each stage |
| Prompt | Prompts with their first token, and replays | Chunks in two **lanes**, issued at the pace of the slowest stage |

Long prompts get large chunks, which amortize a layer's fixed cost. A prompt of up to 1.3 times the recent median gets small
ones, which overtake the large ones at every worker. While a long prompt is first in the order, short ones get at most half of the tokens. They never overtake a replay that precedes them in that order.
The chunks in flight have up to twice the work that fills the route, so that its nearly full stages never wait.

The decode owner of a layer follows the prompt owner's cache. The prompt owner holds a replica too, or only a
prompt cache. After a sequence's last chunk, the leader asks each
decode owner for its prefix, and **hands the sequence over** when all have it, so no running stream
waits for replication. The token that the prompt route sampled is committed then. If the prefix stops arriving, the decode route computes it, and the
prompt route is suspended for 5 s, doubling up to 40 s. A sequence moves the other way when an overflow ends, or when the prompt route reaches it and is three times faster, if the prompt owners can pull its entries within 5 s.

On a node with both routes, decode jobs preempt a chunk inside a layer: the layer calls back about every
3 ms, and the callback runs the queued decode jobs on the same thread. They wait if the chunk is below
its minimum share of the time, 5%, or writes cache entries that they use. A chunk runs in slices of whole
layers, of about 80 ms, because only between jobs can a short chunk overtake, or a cache be resized. A decode job over 0.25 s is sliced
too, because a cutover cannot reroute a running job. A plan without a prompt route leaves the chunks in
flight on the previous plan.
