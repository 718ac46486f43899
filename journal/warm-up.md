# Warm-up of a benchmark run

## Problem

A stream lives for about ten minutes and a run for four to eight, so the start decides the score. If 400
clients begin with fresh requests, caches are small, nobody finishes for minutes and there is almost no
prefill: the run measures an easier workload than the ceiling assumes. Reaching steady state by waiting
takes several stream lifetimes, and prefilling a steady state at true cost takes over five minutes.

## Design

1. **Calibrate**: true cost, unlimited links, short requests for 12 s. The planner needs real samples
   before its plan is frozen. Contexts are tiny, so moves are cheap here.
2. **Prefill**: rebalancing off, cost scaled to 2%. Each client's first request is drawn with probability
   proportional to its output length, with a uniform share of that output moved into the prompt. With
   rebalancing on, the planner would act on speeds that are mostly runtime overhead.
3. **Settle**: true cost and links for 30 s.

Streams also decode quickly in step 2. That is harmless, because a client that starts in its stationary
distribution stays in it. The risk is the queue: with all first requests sent at once, every replacement
would wait behind them, and many clients would restart together when it empties. So only an eighth of the
first requests wait at a time, and replacements bypass that window. This was chosen by reasoning; sending
everything at once was not measured.

An open loop has no client count. Little's law gives one: the smallest number of streams at which the
ceiling, at 90% utilization, covers the offered tokens (60 for daytime.toml). These run as a closed loop in
step 2, and Poisson arrivals take over in step 3. Poisson arrivals at 2% cost would leave the pool empty.
The estimate is low if the pool's token gap is above the ideal one.

On several machines, the rebalancing switch first doubled as the signal for steps 2 and 3, so that hosts
need no command channel. That was wrong: hosts returned to true cost up to 0.7 s after rebalancing was on,
and the planner acted on the cheap samples ("rebalanced for +209.7%"). Now each step's start is announced
8 s ahead in the name of an API key. Events on 60 machines fired within 10 ms of their scheduled time.

## Measurements

render.toml at `--scale 16`, 24 workers on 32 cores, one run on the first complete version:

| Time (s) | Streaming | Mean context (tokens; steady state is 1,094) | First requests still running |
| --- | --- | --- | --- |
| -30 | 397 | 1,062 | 147 |
| 0 | 395 | 1,077 | 139 |
| 60 | 391 | 1,086 | 121 |
| 120 | 385 | 1,066 | 106 |

Start-up took 50 s, calibration and standby placement 28 s, and prefill 64 s (21 s in a later run).

## What went wrong

- One step waited for both an empty queue and warm standbys, and hit its 30 s bound. Its name blamed the
  queue, which had emptied after 7 s. Standbys were the cause: 12 layers were still pending, and 18 at
  time 0. They are now two steps, so the warning names the right one.
- Partitions were meant to use `tc` drop actions or a dummy device; the development kernel has neither. A
  blackhole route returns an error to the sender. A permanent neighbour entry that points at the bridge
  drops silently, and works in one direction.
- Busy processes gave a worker 25% of its core instead of 30%. Each competitor has its own session, and
  the scheduler's autogrouping then ignores its nice value, so the autogroup's value is set too. A cgroup
  quota and the duty cycle both gave 29.7%.
- A burst that fits a 64 KB offload packet would let a scaled microbatch cross a link in no time. The burst
  is 2 ms of the rate instead, with smaller offload packets. A 62.5 Mbit/s link carries 7.47 MB/s of TCP
  payload, 95.7% of its rate.

## The first plan at the true link rates

The design above calibrated over unlimited links, and enabled rebalancing the moment that it limited them. `slow-ports.toml` therefore started with
20 layers of the decode route on 100 Mb/s ports. Now the links are limited from the start, and lifted only while the plan is fixed:

- Calibration waits until each worker has measured its link. Disks are filled before it, and the preloader follows every assignment, because a download now takes minutes.
- Standbys fill at true cost over unlimited links. At 2% of the cost the caches grew faster than their copies.
- Rebalancing resumes once no worker reports more than 1.5 times its true rate. That takes up to 67 s. A first limit of 60 s was too short.
- Time 0 waits until no standby is pending, for at most 120 s.

| `slow-ports.toml` before its event: work ratio, longest pause | Old warm-up | New warm-up |
| --- | --- | --- |
| Real processes | 55%, 7.3 s | 102%, 0.5 s |
| Simulated without congestion | 9%, 50 s | 96%, 0.4 s |

Rejected without a run: never lifting the limits, since the prefill of `two-switches.toml` would need over 10 minutes of its uplinks (calculated); and suspending the probes
during the prefill, which needs a switch in the worker and leaves the copies paced at the true rate.

### Why the pool did not recover from estimates of unlimited links

In the simulated run, the two slow desktops reported 503 and 507 MB/s until the end, for a true 0.78. A trace of `measure_link` in a pool of five showed the chain:

1. A worker reports the **best of its last three samples**, and a sample expires only when a newer one replaces it.
2. A probe first **repeats the best sample's download**: 2 MB, or 2.7 s of an idle slow port at this scale, and several times that on a full one.
3. **A probe that fails leaves no sample.** The fuller the link, the less likely its estimate is to fall.
4. The probes failed after 7 s, at the connection's silence timeout. **That step was a fault of the simulator**, which delivered a frame only as a whole.
   A real receiver counts each byte as activity. The simulator now does too.
5. The planner caps an unmeasured or overestimated link at the median, so the slow desktops looked ordinary. Stalls excluded them, and each return gave them layers again.

So "never" was the simulator's. The real pool with the old warm-up made 82 and 85 tokens/s in the first two half minutes at true rates, and 409 in the third.
Steps 1 to 3 remain in the product, and cost that minute. For the planner and the probes:

- Neither a probe's failure, nor its elapsed time, nor a backlog of activations lowers an estimate. Any of them bounds the rate within a second.
- The first plan precedes the first probe, which needs the peers of an assignment. `slow-ports.toml` still starts with its slow ports on the decode route, and leaves them after 37 s of an idle pool.
- A probe measures the slower of two ports. With 8 slow ports of 20, fast desktops reported 0.4 to 1.6 MB/s for 10 s or more, whenever three probes in a row met slow peers or full links.
- With correct estimates, `many-slow-ports.toml` kept four slow ports on the decode route. The cause was not traced.
- A probe does not see an uplink: in `two-switches.toml` nearly every estimate stayed at the port's rate.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### `bench`

| Option | Effect |
| --- | --- |
| `--scale N` | Divides all byte sizes, memory, and link and disk rates by N, so times and memory pressure stay the same. Each worker gets 200 MB more for its runtime. |
| `--throttle-method` | `cgroup`: a CPU quota per 100 ms. `signal`: SIGSTOP and SIGCONT with that period. `busy`: competing processes on the worker's core. The default is `cgroup` where it is writable, else `signal`. |
| `--no-rebalancing` | Turns rebalancing off after the warm-up has placed the layers. |
| `--standby-mode`, `--cutover-mode`, `--no-prefix-reuse` | Passed to the coordinators. `up` also passes `--no-speculation` and `--draft-model`. |
| `--pipeline-count N` | Replaces the scenario's value; 0 lets the pool choose. The ceiling still follows the file. |
| `--loopback` | No namespaces. Also the fallback without root; the report says so, and `partition` and `limit_link` are skipped. |

Each node and coordinator is a host with its own process, disk and network namespace. The host `origin`
serves the weights. Each of `network.switches` is a bridge with one uplink to the core's bridge, which has the coordinators,
the origin and every node without a `switch`. Each direction of a link or uplink has a FIFO token bucket: a
burst of 2 ms, and a switch queue of 30 ms. The load generator's link is unlimited. Until the prefill, a
worker's disk is filled with the layers that are assigned to it, owned and standby; with `pool.disk_gb`, also with those that
its prefetch would choose. The workers' own prefetch starts at time 0, and may write a copy of the model for each.
Disk reads take their size over `pool.disk_mb_s`, also from the page cache.

Warm-up has these steps, and time 0 is its end. The planner moves layers for speed only while the links have their true rates.

| Step | Cost | Links | Rebalancing | Load and end |
| --- | --- | --- | --- | --- |
| Calibrate | true | true | on | None until the first plan is loaded and each worker has measured its link. Then short requests with the scenario's share of prompt tokens, for 12 s and until the standbys are placed. |
| Prefill | 2% | unlimited | off | Every client starts in the middle of a stream, until all are streaming. |
| Fill standbys | true | unlimited | off | Until every standby has its cache. |
| Measure links | true | true | off | Until no worker reports more than 1.5 times its true rate. |
| Settle | true | true | on | The scenario's load for 30 s, and until no standby is pending. |

Each wait for standbys or link estimates ends after 120 s, with a warning in the report.
