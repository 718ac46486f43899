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
