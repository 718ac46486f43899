# One delay cost for both routes, and a lane for short prompts

## Problem

On six random days the running plan allowed 96% of the ceiling, and 85% was computed. The median first token took 8.4 s. The planner assumed
that the prompt route computes every prompt. The scheduler had three rules that the plan did not know:

- a fixed number of waiting prompts, beyond which the rest overflowed to the decode route;
- a chunk size from the route's utilization;
- up to 1.3 times the best microbatch count, if the measured gap exceeded the predicted one.

## Method

A simulated day took 12 minutes on the shared machine, and differs by 3 points between similar builds. So the variants ran in a **queue model**: the real
`Scheduler` and `CostModel.get_timings` in front of one queue for each node, with preemption, slices, the minimum share, speed noise, and 3.5 ms
for a hop beside its bytes. It has no copies, no memory limit and no quota stalls. A case is 300 s, and is either an annealed plan for 0.8 to 1.2 times the
true prompt ratio, or the logged plans and throttles of a simulated day. All figures are points of work against the ceiling, in that model unless they say otherwise.

## What the model showed

**Overflow is harmful wherever a node has both routes.** On day 1020, ten seconds with overflow doubled the gap, and the prompt-only nodes fell from 96% to 62%
busy. Decode microbatches preempt chunks, so prefill inside them starved the prompt route, whose backlog then kept the overflow on.
Without any overflow, 14 cases gained 1.2 (11.6 on one), but a plan with too weak a prompt route lost 1.4, and the first token's p99 rose by 39%.

**More microbatches for a longer gap fed back on itself.** On day 1056, eight stages got 12 microbatches. Their fixed costs lengthened the gap
to 0.55 s, against 0.43 s with 6.

**The minimum share of 15% blocked decodes.** With 40%, seven cases lost 6.1.

**A first token is mostly the transit of other prompts' large chunks**, but those are needed: a limit of 80 tokens lost 4.4, and up to 18 with long prompts.

## Decision

`DelayCost` evaluates every combination of microbatch count, decode-route prefill and chunk size, and takes the least of

    a * running * (gap + transit / 300) + 0.3 * waiting * backlog / rate

A node's time for prompts is what the decode route leaves at that count. With one route this is the square-root rule of [scheduling.md](scheduling.md).

| Change, cumulative | Cases | Work against 0.4.0 | First token p50, p99 against 0.4.0 |
| --- | --- | --- | --- |
| Count and overflow from the cost; chunks as before | 14 | +0.8 ± 1.0 | 0.98, 0.90 |
| Chunks from the cost too | 15 | +0.6 ± 1.2 | 1.12, 1.07 |
| Queues in the predicted gap (a 10-norm); no extra microbatches | 22 | +2.1 ± 0.8 | 1.14, 1.00 |
| The short lane | 14 | +2.3 ± 1.0 | 0.57, 1.12 |
| Minimum share 4% instead of 15% (5% was kept) | 14 | +2.8 ± 1.0 | 0.59, 1.20 |

| Later change, by itself | Work | p50, p99 | Kept |
| --- | --- | --- | --- |
| Prompt caches of 32,768 entries instead of 16,384 | +0.9 ± 0.6; +8 with 24 desktops and long prompts | 0.92, 0.97 | Yes |
| The old bound as a limit on the predicted rate | 0.0 | | No |
| Overflow's rate weighted 0.7 instead of 0.3 | -1.0 ± 0.5 | 1.07, 0.94 | No |
| Three times the backlog's weight | -1.0 ± 0.6 | 1.03, 0.87 | No |
| A 5-norm | -0.1 | | No |
| The backlog averaged over 20 s instead of 8 s | +0.1 ± 0.1 | 0.97, 1.06 | No |
| The backlog's weight 0.2 instead of 0.5, and the transit's 1/500 instead of 1/200 | +0.65 ± 0.18 | 1.12, 1.14 | Half: 0.3 and 1/300, which were not run |
| Whole rows in the predicted latency | -0.15 ± 0.24 | 1.00, 0.99 | No |
| Short prompts up to 1.7 times the mean instead of 1.3 | +0.25 ± 0.12 | 1.04, 1.06 | No |
| Only one route, on the two shared pools with short prompts | -0.2 and -4.2 | 0.32 | Left to the planner |

The rows with overflow's weight and the backlog's weight ran with slices of 80 ms against a base with 50 ms.

### On real processes

Day 1030's eight desktops without events: 64 streams, prompts of 1,100 tokens at the median, 150 s at scale 16. One run each, with 0.1% steal time or less, while simulations ran at idle priority.
The commits differ only by this work. One real run can differ by 10 points.

| Commit | Work | Tokens/s | Median gap | First token p50, p99 | Longest pause | Streams that differ from the reference |
| --- | --- | --- | --- | --- | --- | --- |
| 5ed31767 | 82.7% | 86 | 0.74 s | 17.9 s, 52 s | 1.0 s | 0 |
| 2f8b1ca7 | 95.4% | 118 | 0.43 s | 4.7 s, 47 s | 1.3 s | 0 |

### In the simulator

One run each, against the start of this work. The commits also have other changes, so these confirm the direction only: the first four rows have the planner's
placement by switch, and the others its ordered moves and the cheaper data path too.

| Day | Work | First token p50 | p99 |
| --- | --- | --- | --- |
| 1020 | 87.4% to 94.1% | 8.7 to 4.9 s | 48 to 49 s |
| 1030 | 80.9% to 91.5% | 11.2 to 5.7 s | 97 to 75 s |
| 1037 | 85.2% to 86.6% | 6.8 to 5.4 s | 23 to 26 s |
| 1055 | 83.9% to 90.6% | 16.9 to 9.1 s | 46 to 66 s |
| 1019 | 74.6% to 86.1% | 24.3 to 24.7 s | 139 to 235 s |
| 1056 | 83.1% to 87.0% | 9.7 to 4.2 s | 36 to 29 s |

Three forks of one warm pool (day 1016, a fixed plan, 35 s) checked the count: 256 tokens/s as selected, 257 with 0.85 times as many microbatches, and 231 with 1.2 times.

measured-costs.toml had 106%, but a first token after 15.9 s and 64 s. A token costs a sixth of the fixed cost there, so chunks of 32 were needlessly large.
With a minimum of twice the fixed cost, it has 107%, 11.3 s and 66 s; 0.4.0 had 95%, 14 s and 47 s. The p99 is worse in the queue model too. The likely cause is that a lone long prompt
no longer overflows, and short ones overtake it.

## The short lane

A prompt of up to 1.3 times the geometric mean is *short*: about 60% of the requests and a quarter of the tokens. Its chunks are
`sqrt(0.2 * short tokens / long tokens)` times as large as the others, at least 32 tokens, and go first at every worker, between two slices.

- An earlier prototype caused a false "microbatch was lost". `forwarded_microbatch_ids` holds the highest id that has passed a stage, so an overtaken
  chunk looked as if it had passed. Progress and stalls are now tracked for each `Lane`.
- Two bounds keep long prompts moving. Short ones get half of the tokens while a long one is first in the order, and none is issued while a long chunk
  has been in flight for 15 s. With 12 s and chunks planned for 8 s of transit, the second bound was often reached, and doubled the median on day 1015.

## The first token on the prompt route

The last row took 0.3 to 1.3 s on the decode route. It now takes 0.1 to 0.2 s, which is the handover.

The token is not sent when it is sampled. If the prompt route then failed, a started stream would wait for its whole prompt. It waits in `pending_token_id`,
and its cache entry stays uncommitted, until every decode owner has that entry. A fence or an incomplete handover drops it, and the decode route samples the same token again.
A handover completes only when a decode microbatch is due. Otherwise the wait for one would lengthen the first gap, by half of a gap with two microbatches.

## The margin for a slowdown

The limit on a stage's work was applied to the whole gap, and gave way to 1.5 times the decodes' gap. It now applies to the busiest node's time: 0.7 s, and up to
0.88 s if the decodes need over 0.47 s. Prefill always gets a tenth of the decodes' time, so decodes of 0.8 to 0.88 s still leave no margin.
At 0.78 s, one run of test_slowdown_limits.py paused for 3.03 s, because the other stages add their latency when the gap is longer than that work.

## A replay

Queue model: replay.toml's pool loses a quarter of its speed and the cache below layer 46, and has an annealed plan at once. All remaining speed would need 186 s.

| Change, cumulative | Half | 90% | All |
| --- | --- | --- | --- |
| The delay cost | 80 s | 231 s | 380 s |
| No rule that releases a slow replay to the decode route | 80 s | 235 s | 374 s |
| A sequence may return to the prompt route | 80 s | 228 s | 350 s |
| A replay's last token stays on the decode route | 75 s | 225 s | 328 s |

The last row repairs a fault of the first-token change: the token passed the prompt route alone, through layers without its cache. Replays also no longer share a chunk with a
new prompt, which had held two of them for 20 s in the last row's run; that was not run again.

The goal of 300 s, which includes the loading of weights, is missed. Until the last tenth, the nodes are about 80% busy: the slowest stage is full, and one owner of later layers has no
replayed layer. Resumed streams then take about a fifth of the speed at a gap of 1.6 s. The simulated run of the whole scenario did not finish in the time available.

In test_long_replay.py's pool (simulated), 3 of 27 streams still do not resume within 600 s. The weights take about 115 s, and the five desktops are then 78 to 100% busy.
One of the three has only 1,600 tokens, although longer ones resumed. It probably overflowed to the decode route and stayed there; that was not traced.

## Agents

In agents.toml the prompt route was 0% busy. Its owners had no replica, a turn's prefix would have taken over 5 s to pull, and so every turn took the decode route.
The cache also had room for 122,000 entries with 105,000 in use, so conversations were evicted whole between two turns, and then took 80 to 136 s.

| Simulated, one run each | Tokens/s | Median gap | First token p50, p99 |
| --- | --- | --- | --- |
| 0.4.0 with the restructured scheduler | 26.6 | 0.40 s | 6.2 s, 111 s |
| Second copies on the prompt owners, 40% more room at full reuse, partial eviction, and the first form of the delay cost | 62.6 | 0.15 s | 2.8 s, 25 s |
| With all of this entry, and the later planner | 65.6 | 0.15 s | 2.7 s, 12 s |

The four changes were not measured separately.

## What stands in the way

- **Short prompts on a pool whose nodes all decode.** Chunks get only the fifth of each node that decodes leave, so the median first token stays near 5 s (days 1037 and 1056).
  One route gives 3 s.
- **busy-hour.toml** simulates at 2.5 s and 18.7 s, against 4.8 s and 16.1 s before, and a goal of 2 s and 6 s. Its desktops are mostly 65 to 90% busy, and the slowest
  requests arrive around the slowdown of four of them. A prompt of 4,300 tokens needs about 4.5 s even on the idle route (calculated). Without events, the queue model gives
  1.6 s and 9.2 s. busy-floor.toml was not run.
- **A throttled decode owner.** On day 1056 it was 99% busy and the others under 45%, until its layers had moved. No microbatch size changes that.

## A larger window

Day 1051 is overloaded, with long prompts and both routes on all desktops. It had lost 8.7 points, and its three busiest desktops were 85% busy beside a queue of 50 requests.
The window of chunks in flight was 1.15 times the work that fills the route. That suits one bottleneck with even service. Here decodes block each node for a quarter of a second at a time,
so each of the three needs a queue. Forks of one warm simulated pool, a fixed plan, 60 s each:

| Window, in transits | Work | The three busiest | A long chunk's round trip |
| --- | --- | --- | --- |
| 1.15 | 1.00 | 83 to 86% | 12 s |
| 1.15, without overflow | 0.96 | 81 to 83% | 12 s |
| **2** | 1.08 | 90 to 91% | 15 s |
| 4 | 1.09 | 94 to 99% | 20 s |

In the queue model, on 10 days with their logged plans, a window of 2 gains 0.9 ± 0.4 points, and 1.6 gains 0.7 ± 0.2 (two seeds). Faster pacing adds nothing.
The round trip delays the settling of cutovers, so 4 was not taken.

The window alone raised the median first token by half, because short chunks stopped whenever a long one had been in flight for 15 s.

| Bound on overtaking | Median first token | Kept |
| --- | --- | --- |
| 12 s without any long result | 0.95 times | No: short prompts then starved a replay, which got one chunk in 12 s |
| An age of the window plus 8 s | 1.11 times | No |
| 10 s of short chunks while one long chunk is in flight | 1.00 times | Yes |

## Which prompts overflow

The decode route took the shortest prompt, and kept it for as long as any overflow lasted. In test_long_replay.py's pool, overflow had 2 tokens/s and the prompt route 60:
one replay advanced by 330 tokens in 150 s, while three longer ones resumed. The decode route now takes the shortest sequence that ends earlier there, or else the last of the backlog,
and returns it when the prompt route reaches it and is three times faster.

In the same run, a short chunk that finished one new prompt started the next, although replays were waiting: the order was evaluated after removing the replays, which share no chunk with a prompt.
Two replays advanced by 150 tokens in 30 s. The last stream now resumes after about 690 s instead of 735 s (simulated, one run each, with different plans).

## The tail of the first token

With short prompts first, few requests wait, so the backlog's weight was low and it grew to 40 s and more. The long prompts waited for all of it.
The cost of a backlog is now multiplied by `1 + (drain time / 20 s)²`. Queue model, logged plans, one seed each:

| Change, against the larger window | Work, 10 days | First token p50, p99 | The same at real size |
| --- | --- | --- | --- |
| **That factor** | -0.4 ± 0.2 | 0.99, 0.82 | +0.0; 4.9 s, 52 s instead of 71 s |
| The same, and overflow's rate weighted 0.8 | -0.6 ± 0.2 | 1.08, 0.80 | -0.0; 4.9 s, 51 s |
| A deadline of once the own tokens instead of twice (two seeds) | -0.2 ± 0.2 | 1.00, 1.00 | +0.1; p99 0.96 times |
| A transit of up to 10 s instead of 6 s (two seeds) | +0.5 ± 0.3 | 0.99, 1.02 | +0.4; p99 0.95 times |

The last row was left, because the chunks in flight would delay a cutover's settling by over 20 s.

## Microbatches of equal time

In a real run of memory-reclaim.toml, tokens arrived as a train: ten microbatches of 7 rows 22 ms apart, and then nothing for 160 ms. No microbatch passes another,
so all follow the slowest one, and a replay had released the streams in the order of their lengths. A microbatch now takes rows by their predicted time.

| Queue model | Work |
| --- | --- |
| memory-reclaim.toml without events, streams sorted by length, six seeds | +4.1 ± 0.5 |
| The same in random order, three seeds | +0.5 ± 0.4 |
| Eight random days | 0.0 ± 0.1 |

## The price of a merge

A lower microbatch count makes some streams wait for the next microbatch. On two desktops with a gap of 2 s after a slowdown, going from three microbatches to two gained 1%,
and lengthened one gap by 0.8 s. A lower count must now gain that wait within 20 s. The longest pause in the 30 s after a slowdown, simulated, for eight start times:

| | Pauses (s) |
| --- | --- |
| Before the larger window | 2.61 to 3.05; three at 3.00 or more |
| With the changes above | 2.64 to 3.07; two over 3 |
| And this price | 2.27 to 3.03; one over 3 |

This pool's decodes alone need 0.8 s of one desktop in each cycle, so it has no margin. In the queue model the price changes no throughput (+0.05 ± 0.13).

## busy-hour: the roofline, and the price of a shorter first token

A fluid model gives the bound. The whole pool is one divisible processor, decodes take 4.0 of its 14.2 speed at a gap of 0.2 s, and the events only remove speed. Medians of eight seeds:

| Pool | First token p50, p99 |
| --- | --- |
| No fixed cost for prompts, no transit; first come, first served | 0.5 s, 3.6 s |
| 20% fixed cost, stages 90% balanced, and 1 s of transit | 1.9 s, 6.6 s |
| The same, shortest first | 1.5 s, 8.7 s |
| Queue model, one plan without events | 1.6 s, 9.3 s |
| Queue model, the logged plans and throttles, three seeds | 2.4 s, 17.8 s |

So 2 s and 6 s need perfect sharing between the routes and instant moves. Half of the measured tail comes from the time after a slowdown, until the prompt route is balanced again.

The weights of `DelayCost` can buy a part of the rest. Queue model:

| Weights | busy-hour: p50, p99, gap | Nine saturated days: work; p50, p99 |
| --- | --- | --- |
| **As they are** | 2.4 s, 17.8 s, 0.18 s | |
| `TRANSIT_WEIGHT` 1/30 | 2.2 s, 19.6 s, 0.18 s | |
| `BACKLOG_DECAY_S` 2 | 2.4 s, 18.4 s, 0.18 s | |
| `PROMPT_BACKLOG_WEIGHT` 1.2 and `TRANSIT_WEIGHT` 1/20 | 2.2 s, 17.5 s, 0.19 s | |
| The same, `OVERFLOW_RATE_WEIGHT` 1 and `BACKLOG_DECAY_S` 2 | 2.2 s, 12.9 s, 0.19 s | -4.7 ± 0.7; 0.74 and 0.73 times |

The last row costs nothing in an open loop, but the scheduler cannot tell that from a closed one: days with a gap of 0.24 to 0.29 s lost 1.5 to 3.2 points too.

A real run of busy-hour.toml on 18 cores says nothing about these targets. Its 24 workers needed about 20 cores, so the gap was 0.65 s before any event, and the queue never drained
(first token 9 s and 118 s). Its 64,266 compared tokens equalled the reference.

## The tail at real size remains

A third run at real size had the larger window, the measured hops and the steeper cost. Its first token took 6.8 s and 68 s, where the queue model had predicted 4.9 s and 52 s.
Prompts of over 800 tokens waited 34 s at least, whatever their length, so that time is queueing. A chunk was computed for only 17 to 25% of its time on workers.
One machine lost 1.7 cores to steal time throughout, so the run does not isolate these changes.

Two suspects were not tested. The backlog omits the chunks in flight, which the larger window has doubled. Its drain time also uses the predicted rate, although for minutes
no desktop was more than 87% busy beside a queue of 9 to 18 requests.

## Agents on real processes

One run of 2515b89a on 20 cores for 24 workers, while a test suite shared them: 42 tokens/s, a median gap of 0.23 s, and a first token after 3.0 s and 17 s. 0.4.0 had 27 tokens/s and 9 s.
The goal is 50 tokens/s and 0.2 s, with 3 s and 30 s, so the run misses the first two; an idle machine was not available. Its 21,988 compared tokens equalled the reference.

## measured-costs after these changes

One simulated run of 2515b89a: 107% of the ceiling, and a first token after 13.5 s and 72 s, against a goal of 14 s and 47 s. The p99 is the second longest of 38 requests.
In the queue model with an earlier run's plans, the prompt route is saturated for most of the run at about 30 tokens/s, so a prompt of 1,500 tokens needs 50 s there by itself.
`MAX_TRANSIT_S` holds its chunks at 16 tokens, of which the fixed cost is a quarter. A shorter tail needs a plan that gives prompts more desktops, and has 12 points of throughput to pay with.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Microbatch sizes

`scheduler/delays.py` selects the decode route's microbatch count and prefill, and the prompt route's chunk size, together. It minimizes one
cost: the token gap times the running streams, plus the backlog's drain time times its requests, which rises faster beyond 20 s, plus a chunk's way through the route.
The gap includes the measured time between workers: each worker adds its own time to the microbatch's `residence_s`, and the rest of the round trip is hops.
Streams are divided among the microbatches by their predicted time, since all microbatches follow the slowest one.

| Backlog of prompts | Effect |
| --- | --- |
| None | The count with the shortest gap, and chunks of 8 to 32 tokens |
| Growing | Larger chunks. Fewer decode microbatches, which leaves the nodes with both routes more time for prompts. |
| Large | **Overflow:** if that raises the total rate, the decode route takes the shortest prompt that ends earlier there, or else the last of the backlog. |

`scheduler/limits.py` bounds the result. One prompt at most doubles the gap, and all of them raise it to at most 1.3 s, or 1.8 s if
the decodes alone are slow. A stage's work in one cycle stays short enough for P5.
