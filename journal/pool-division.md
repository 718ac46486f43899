# When a pool adds a pipeline

## Problem

When joiners took the pool past a multiple of 16 nodes, 68d515b put them into a new pipeline at once, and
vacated serving workers for it. None of them served until all 80 layers were downloaded: 255 s, in which
throughput fell by 16%. Draining nodes counted as capacity.

## The size of a pipeline with two routes

`python -m benchmarks.pipeline_size` plans company.toml's mix of desktops at its load per node, with the
planner's own cost model, and scales the result to 300 desktops. One search each.

| Nodes | 10 | 12 | 14 | 16 | 20 | 24 | 30 | 40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tokens/s | 8,354 | 8,579 | 8,643 | 8,708 | 8,139 | 7,942 | 8,052 | 7,520 |
| Mean copies of a cache | 2.6 | 2.8 | 3.0 | 2.9 | 2.9 | 3.2 | 2.9 | 2.9 |

16 stays. A split gains at most 8% between 32 and 16 nodes, so it is never urgent.

## Options

- **Tell the future members to prefetch their future stages.** It needs a new field in the layout and in each
  leader's holdings. Not built.
- **Select members by what their disks hold** (chosen). Workers keep the layers that they have held, and prefetch
  more. `select_stored_route` takes nodes whose stored layers form consecutive stages; without such a set, the
  pool stays as it is. The new pipeline loads from its own disks.
- **A worker in two pipelines** would be strict make-before-break, but needs memory for both.

The selected workers still serve nothing from their last layer's move until the new pipeline has loaded. That
is half of a pool of 32, so a busy pool splits only with 15 pipelines or more, one at a time, 120 s apart.
Joiners go into the present pipelines, unless their own disks can start one.

## Measurement

small-company.toml in the simulator, one run: 34 desktops in two pipelines, and 15 that join at 45 s with
empty disks. They were members after 3 s, and the first owned layers after 29 s. No worker left its pipeline,
and the longest pause was 1.1 s.

| Seconds | 0-45 | 45-60 | 60-90 | 90-135 | 135-150 | 150-165 |
| --- | --- | --- | --- | --- | --- | --- |
| Tokens/s | 430 | 416 | 395 | 407 | 417 | 468 |

The goal of 95% is missed for a minute: the joiners' copies slow the pipelines to 92%, and the planner
gives them layers in steps. A split under load has only unit tests.

## Zones

The division ignored switches, so company-floors.toml would have needed 13 Gb/s on each uplink (calculated). Now each switch that can run a pipeline is
a zone, with its own count, splits and balance. The rules that protect streams stay global: a pipeline that cannot run or drain takes any node.

A floor has half of company.toml's memory, and the old rule of 2.75 copies gave it 0.99 pipelines. `benchmarks.pipeline_size` on one floor's 43 desktops:

| Nodes in a pipeline | 14 | 21 | 43 |
| --- | --- | --- | --- |
| Tokens/s | 980 | 1,039 | 901 |
| Mean copies of a cache | 2.0 | 2.0 | 2.6 |

So a zone also gets a pipeline for every 20 nodes if two copies fit. That gives each floor two.

Simulated: 32 unlabelled desktops on two switches started as two mixed pipelines, and had one on each switch 7 s after the survey, while idle.
Both pipelines had the same home, so one was dissolved and the other split. A busy pool would wait for the streams of the first,
and with fewer than four pipelines would not split. It then runs one pipeline with a range on each switch.

A first version kept 9 nodes in a pipeline that gave up remote ones. One then stayed mixed: it was too small to give, and too fast to receive. It keeps 6.

## Arrivals and departures

Every change of the layout restarted the 120 s before a split, so desktops that kept arriving prevented all splits. Only a pipeline that does not
serve restarts it now, and it is 20 s. A busy pool splits with four pipelines instead of 15. That threshold is calculated, not measured: a fifth of the nodes
for a minute, against 7% for good.

A dissolving pipeline takes no requests, and keeps its nodes until its longest stream ends, which takes many minutes. A pipeline of 10 nodes
loses only 4% by the table above. So the threshold fell from 12 nodes to 9, and a drain of 45% of 120 desktops dissolves nothing.
Releasing the nodes of a dissolving pipeline as its streams end is not built.

The pool of 120 was not simulated: it needs hours. One pipeline's share of it was, once: 17 desktops, of which 8 drain 30 s apart, with 40 layers at four times
the cost and outputs of half the length. Its `work_ratio` was 1.17, and 1.01 after the last drain; the longest pause was 2.5 s. That leaves out the routing
between pipelines, and pipelines that lose more than their share.

[division-convergence.md](division-convergence.md) describes how these rules are kept from undoing each other.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Several pipelines

The planner divides a large pool into pipelines of about equal speed, within **zones**: each switch that can
run a pipeline alone is one, and all other workers together are another. A fixed `pipeline_count` is divided among the zones, if it is enough for each.

| Rule for each zone | Value |
| --- | --- |
| Pipelines | One for every 16 workers, with memory for 2.75 copies of its weights and cache; or for every 20, with memory for 2. A switch may lack 4 of these workers. |
| Too many pipelines | Below 9 workers for each, or 75% of that memory. The slowest is dissolved. |
| A worker joins | The slowest pipeline of its zone. In a zone of small switches, one that has workers of its switch. |
| A worker serves in another zone | It hands its layers over and changes pipeline, together with at most a quarter of that pipeline. |

A pipeline is added from workers that have its weights on their disks, once all pipelines have served for 20 s, and
only at light load or if there are four pipelines already. Several zones split at once. An idle pool, a fixed `pipeline_count` and
much too large pipelines do not wait for that. A pipeline gives up a worker only if the others hold its streams. After cut links have
ended a pipeline, none is added for 2 minutes, doubling up to an hour.

A pipeline that cannot spare a drained or paused worker is dissolved, if the pool as a whole can and another pipeline serves:
its streams finish, and its workers then join the other pipelines. It also waits while it keeps the cache of a disconnected stream
(`has_detached_streams` in its `load`). The streams of a failed pipeline continue on another one as soon as one serves.

A pipeline that cannot spare a worker that keeps failing (`has_unreliable_owner` in its `load`) gets new requests only when the others
have about 64 more, or cannot take them. It also takes the requests of a pipeline where some have waited for cache for 5 s
(`is_cache_full`). Its running streams stay, and pause at each failure.
