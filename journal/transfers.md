# Two writers, one link scheduler, and weights from many peers

[docs/architecture.md](../docs/architecture.md) describes the result. This entry replaces the mechanisms of
[replication.md](replication.md) and the pacing of [real-size.md](real-size.md).

## Problem

- With routes, a layer has two writers. The old publisher sent the difference between its cache and what it had
  sent, so each writer would have echoed the other. A decode entry that reached a third replica before the prompt's
  entries was refused, and caused a new subscription.
- Each connection paced itself, with one chunk outstanding. At real size, the copy that a plan waited for ran at
  23 to 68 MB/s, and refills at 2 to 37 MB/s.
- Weights came from one peer's memory or from the origin, and a layer's cache waited for its weights.

## Replication

| Option | Why not, or why |
| --- | --- |
| Keep the difference, and record each entry's origin | A third replica still needs both writers' tables to agree, and an early entry is sent twice. Not built. |
| The decode owner forwards everything | It doubles the load of the busiest link. Not built. |
| **Push what a job wrote; store in any order; pull explicit ranges** | The block table has a slot for an early entry already. The follower alone knows what is missing, so two sources need no agreement. |

`tests/worker/test_replication.py` counts the bytes: each entry crosses each link once, also for a new replica with
two sources and after a lost push. A layer's pushes start only when its copy does; five waiting layers would
otherwise take 15 MB/s from the one that is being copied.

Replicas that are no owners serve no cache, and nothing is forwarded. Neither was measured: with two writers, every
layer has a second source already.

## The scheduler

A token bucket alone needs the true rate, and probes were 20% too high behind a shaper and 35% too low where one flow
cannot fill the link. A window alone gives no priority among copies. So an urgent copy has a window, which fills any
link with a bounded queue. Background copies have rates, and stop while a higher class is active.

On the decode route an urgent copy has a rate too; the first four rows below predate that.

`benchmarks/link_transfers.py` in four network namespaces, on a machine with a load average of 25 to 35 on 32 cores.
Rates are in real-size MB/s; a link carries 119.5. The cycle is that of three stages, of which two are ends of the
copy. Each row is one run, and cycles vary by 10% or more between idle phases.

| Run | Copy | Share of what activations and pushes leave | Cycle before, during (ms) |
| --- | --- | --- | --- |
| Urgent, `--scale 16`, three runs | 90, 81, 96 | 98%, 94%, 96% | 183, 186; 137, 152; 234, 258 |
| The same with one request in flight on each of three connections | 86 | 88% | 207, 238 |
| Urgent, real size, pushes under BBR, two runs | 66, 62 | 67%, 65% | 188, 205; 141, 161 |
| Urgent, real size, pushes under Reno | 93 | 95% | 167, 240 (the machine was overloaded) |
| Urgent at the final share of 88%, `--scale 16` | 80 | 86% | 187, 189 |
| The same, real size | 83 | 87% | 174, 210 (the slowest stage took no part in the copy) |
| Repair, real size | 32 | 34% | 206, 185 |
| Prefetch, `--scale 16` | 14 | 15% | not separable from the noise |

None of these used separate machines. In the simulator's model of them (a round trip of 3.4 ms, 77 MB/s for one flow), a
single-source urgent copy filled this much of a link:

| Change, each added to the previous | Share of the link |
| --- | --- |
| Limited to 1.1 times the probed rate | 54 to 68% |
| Limited by its window only | 64 to 74% |
| Chunks sized by the rate that the link has carried | 68 to 81% |
| Chunks longer by their processing time | 81%; 92 to 95% at a source with two recipients |

### Wrong guesses

- **That pushes need no attention once copies are window-limited.** At real size they fell to 60% of their rate beside
  an urgent copy, even on the link's idle direction. The copy queues their ACKs, and BBR keeps a window for the idle round
  trip. `--scale 16` hides this, since the minimum window suffices there.
- **That a throttled node should serve at the link's rate.** In a simulated pool of six without standbys, at real size,
  serving took its whole quota: its speed fell from 0.28 to 0.03, and streams paused for 11.7 s. With 30 MB/s while it
  computes, its speed is 0.21 and the longest pause of the first 60 s was 2.9 s. The price is 60 s for each cache that
  exists nowhere else, so such a pool cannot recover within two minutes.
- **That a probe plus the concurrent traffic estimates the capacity.** A probe is a burst, and gets most of a FIFO link.
  The sum kept a link of 7.4 MB/s at 11.6, and the planner filled it. The estimate is now the best of three probes or the
  delivered rate. Timing the difference of two downloads removes a shaper's burst: 145 became 114 to 120 in most samples.
- **That 60% for repairs is harmless.** With repairs on most links, every hop of the decode route is longer. They now
  get 35% there.

### join.toml in the simulator

One run each. The planner changed between them too, so no row isolates one change.

| Transfers | Share of the ceiling | Longest pause | Worst 10 s after the joins, against the 10 s before |
| --- | --- | --- | --- |
| Repairs at 60%, a window for each recipient | 85.5% | 4.4 s | -36% |
| Lower shares on the decode route, shared windows, pauses for tails and late pushes | 90.8% | 0.9 s | -12% |
| Third copies suspended when late; the rate 56% too high | 93.7% | 1.1 s | -32% |
| **The rate from probes and delivered bytes** | 102.5% | 0.7 s | -8% |

In the first row, pushes alone held most decode links above 90%. A cutover's tail waited behind them, and
hand-overs timed out, which rested the prompt route for 30 s.

### Urgent copies on the decode route

The first 140 s of office-day.toml in the simulator, one run each, with the same planner:

| Share of the free rate at a decode node | Tokens/s after the first render | The plan that waited for copies starts at |
| --- | --- | --- |
| Window only, as in the runs above | 414 | 54 s |
| 87%, paced by the kernel | 436 | 57 s |
| 60%, paced | 447 | 61 s |

A share of 88% was in use for a while. Unlike the window, a share follows the probe down where one flow cannot fill a link: at real
size on separate machines, the one copy that a recovery needed ran at 52 MB/s instead of 95, and took 80 s. Urgent copies
therefore have only the window, and the planner marks fewer copies as urgent.

### A real-size run on separate machines

In a run before the last changes, a receiver took 35 MB/s of cache from a throttled owner, and only 20 MB/s of weights from
a healthy peer: the throttled source's requests held three of the window's four chunks. They no longer count. The throttled
worker also missed heartbeats while it freed 13 GB, and three times while it loaded layers from disk. It now reads at
100 MB/s and populates no pages ahead, and every worker frees pages at a fifth of a core. None of these changes has been measured.

## Event loop time

A microbenchmark of one TLS connection on loopback, three runs:

| Frame | Receive | Send |
| --- | --- | --- |
| 0.5 to 1.2 MB | 1.9 to 3.1 ns a byte | 1.1 to 2.0 ns a byte |
| 30 KB | 0.21 to 0.27 ms | 0.31 ms, with its timer |

A stage that moves 9 MB/s of activations and 20 MB/s of pushes each way thus needs about 0.11 cores for TLS and sockets.

| Change | Gain |
| --- | --- |
| Populate the next free blocks on a thread | A follower of nine layers: 0.18 to 0.21 cores became 0.07 to 0.12. A stage that also follows: 0.25 to 0.30 became 0.13 to 0.19. All layers had reached a new huge page at once, and stalled the loop for up to 0.2 s. Measured together with the next row, on a cache that only grows. |
| One update for several jobs, with merged segments | The merge alone made the simulator 17% faster. |
| `SO_RCVLOWAT` during a large frame | 0.5 ns a byte for paced pushes, and nothing elsewhere. Not kept: 0.01 cores, and a wrong threshold stalls a connection. |

An urgent copy adds about 0.2 cores at its receiver, and 0.1 at its source.

## Cache memory

Each layer mapped half of the RAM. A fixed share of the limit is too small when the planner drops standbys for more
cache, and copying 1.8 GB a layer stalls the worker. Reserving without committing still counts against `RLIMIT_AS`. So
Linux grows each mapping with `mremap` between two jobs (5 ms at most for 18 layers; 47 ms while a thread populates
pages). The Windows calls ran under Wine with a stub for numpy, and the macOS call under Linux. Neither ran on its own system.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### The disk

A worker fills its disk up to `disk_gb`, in this order: cache-only holdings, other holdings, and then the
remaining layers by their distance from its holdings.

- Prefetching starts 10 s after the holdings last changed. It never uses the origin, and stops while the
  worker is paused or throttled.
- While the worker caches 32 or more sequences, it prefetches three layers on each side of its holdings, and then
  one further layer every 5 minutes in which its holdings do not change.
- It leaves 10 GB of the file system free, and deletes its incomplete file below that. Below 5 GB, the worker deletes prefetched files.
- A prefetched layer replaces only a file that is more than twice as far away.
- After a write error, the worker serves from memory and tries again a minute later. The cause is in its log
  and in `layerpool status`.
- At its start, a worker deletes the layer files of other models.

### Memory

Replicas share one block table, and prompt caches another, so a job ends where a stage changes from one kind to
the other. A layer's cache maps address space for its blocks in use and a margin of half. Linux grows it with
`mremap`, between two jobs, and Windows commits reserved pages. macOS maps the maximum, which costs nothing there.
Free blocks return to the system when they exceed a quarter of those in use, or when memory is short.
