# A copy finds its own rate

## Problem

At real size, downloads of weights ran at 4, 9 and 17 MB/s (quartiles) on links of 120 MB/s that were a quarter full ([where-the-time-goes.md](where-the-time-goes.md)). The status records show four factors.

| Factor | Effect |
| --- | --- |
| Probes compete with traffic, and time a burst that includes both ends' processing | Estimates of 36 to 147 MB/s, with a median near 75 |
| A copy got a share of what the pipeline's 30 to 45 MB/s left **of that estimate** | 30 to 45 MB/s instead of 75 to 90 |
| That share was 35% for a repair on the decode route | 11 to 16 MB/s |
| A layer's only peer source was its decode owner, which served three recipients while the origin was idle | 4 MB/s each |

With a share below 100%, no copy could prove a higher rate. The simulator's default hardware has exact estimates, so it showed 30 to 60 MB/s.

## Options

| Option | Result |
| --- | --- |
| Higher shares | Not built. They leave the error of the estimate, which halves the free rate. |
| A window alone | Tried earlier ([transfers.md](transfers.md)): a standing queue of the window's size on every hop, or chunks so small that their frames take a fifth of a core |
| **The recipient adapts a paced rate to its chunks' delay** | Kept. One signal covers both ports and any uplink between them. |

Only the minimum delay of an interval counts, so a burst of activations or a late event loop changes nothing. A floor of 40% of the estimated free rate keeps noise from stopping a copy. Only one copy in each
direction is exempt from the shares, since copies that share a link all end late. The window of chunks, its congestion rule and the count of recipients were deleted.

## Measurements

Simulated: six desktops with 100 streams and a frozen plan, in which three pairs download weights for 25 s. One run each.

| | One machine: MB/s for each copy, and loss of tokens | Separate machines |
| --- | --- | --- |
| Before, repair | 29, 0.9% | 15, 0.7% |
| Before, urgent | 50, 1.6% | 26, 1.6% |
| Adaptive, chunks of 24 ms | 52, 2.9% | 47, 3.8% |
| **Chunks of 40 ms** | 48, 1.9% | 48, 3.0% |
| 24 ms, and a delay limit of 2 ms instead of 6 | 51, 3.4% | 28, 2.8% |
| 24 ms, and growth of 0.5% an interval instead of 2% | 44, 2.9% | 32, 3.4% |
| 24 ms, and pacing at 103% of the rate instead of 115% | 40, 2.8% | 24, 2.4% |

So a byte costs about a third more than before, and arrives up to three times as fast.

`benchmarks/link_transfers.py` on real processes at `--scale 4`, with an estimate of 80 MB/s for links of 120, on an overloaded host: repairs ran at 54 and 68 MB/s, and an urgent copy at 62. The earlier code's urgent copy ran at 19 MB/s
beside more traffic.

## The estimate of a port

The limit on pushes and the planner still use the estimate, so at half of the true rate standbys were suspended on links that were 30% full. A rare test now fills the port for 0.4 s and counts all bytes that arrive.
On simulated separate machines with ports of 122 MB/s, six workers estimated 101 to 122 MB/s, against 35 to 60% of the port from probes alone (in a pool of nine).

## Simulated days

The adaptive rate alone, with chunks of 24 ms, on six days of eight desktops with the default hardware: -0.6 ± 1.6 points of `work_ratio`. The time with transfers fell by 14 to 31% on the four days that were inspected. Those days have exact
estimates, and most of their copies are caches that were urgent already.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Traffic classes

Each worker has one scheduler for each direction of its link. A share is of the rate that the higher
classes leave.

| Class | Traffic | Limit |
| --- | --- | --- |
| Activations | Microbatches; each route has its own connections | None |
| Tail | Cache that an owner lacks | None |
| Live | Pushes, and gaps under 2% of a replica | 90%; a burst to one follower takes at most 40% of the link |
| Urgent | A copy that the plan waits for | None for the first copy. Further ones get 85%, or 70% at a node of the decode route. |
| Repair | Any other copy for a holding | The same, with 80% and 50%; paused by an urgent copy at either end |
| Prefetch | Weights for the disk | 35%, or 15% likewise; paused by any other copy at either end, and for 5 s by a late frame |

The *first copy* of each direction takes what its path has left, so that it ends before the next one. At the recipient it is the first in transfer order; at the
source, the oldest of the highest class.

The recipient finds that rate from the delay of its chunks, which take 40 ms each. Every 0.15 s, it raises the rate by 2%, or by 20% at the start. If all chunks of that time have
queued for over 6 ms (25 ms while no tokens flow), it continues at 80% of what arrived. The rate stays above 40% of what the pipeline leaves at both ends. On Linux, the source's kernel spaces the packets.

- A CPU quota delays chunks as a queue does, so a copy to or from a throttled worker has only its class's share. That worker itself allows an urgent copy its whole link.
- A throttled worker sends and receives copies at no more than 30 MB/s each while it computes a decode
  step, because they use its CPU quota. It reads its disk at no more than 100 MB/s.
- Copies pause for 0.2 s at a cutover, and for half of the time while pushes arrive over 0.6 s late.
- If pushes stay late, the follower suspends half of its third copies from that owner for 8 s. Without any, it suspends half of the
  other standbys that the plan does not wait for.
- An owner whose link is full pushes to owners first, then to the standbys that the plan waits for. It drops what has waited for 2 s.

The *budget* for pushes is the rate of a worker's link minus the recent peak of its activations, and at least a quarter of the link.
With three or more owners:

| Pushes take | The follower |
| --- | --- |
| Over 55% of the budget for a second | Has the owners pace its standbys' pushes to 90% of the budget in all, for 10 s |
| Over 70% for 4 s | Suspends standbys until they take 55%: third copies first, then cache-only holdings, and last those that the plan waits for. These resume when the link has room, and a holding with weights after 30 s at the latest. |

### Uplinks

With `--switch` labels, copies that cross an uplink share 50% of its rate, or 75% while the pipeline is stopped. The leader divides that among
their recipients, and prefetches get another 10% in all. Each pipeline counts only its own copies.
