# Figures of 0.5.0

[docs/performance.md](../docs/performance.md) has the current figures. This entry has the other runs of the release, and the causes of the misses. A share here is the *work ratio*,
which counts prompts by their cost; the manual's share counts only generated tokens. The simulations ran 3ba1bf1f. Later commits change only batches, the processes for drafts and sampling, and the listener's handling of a failed TLS session.

## Forty days that were not used for tuning, simulated

| | b6cd5673 | 3ba1bf1f |
| --- | --- | --- |
| Share: median, worst | 92.8%, 69.9% | 91.8%, 66.5% |
| Days below 82% | 8 | 8 |
| Days with a pause over 3 s without a crash; over 10 s | 7; 2 | 9; 3 |
| First token on the median day: median, p99 | 5.1 s, 51 s | 5.2 s, 50 s |

The two commits differ by [the weight of long decode rows](return-from-an-outage.md), which changes each day's warm-up. The mean difference is -0.2 ± 0.8 points, so the table shows the noise of this measure.
Release 0.4.0 had 85% and 71% on 40 other days, with its own warm-up.

| Median prompt, tokens | Days | Share: median, range | Before the first event |
| --- | --- | --- | --- |
| 150 | 7 | 82%, 78 to 85% | 85 to 91% |
| 400 | 10 | 96%, 78 to 106% | 96 to 114% |
| 600 | 13 | 94%, 66 to 102% | 96 to 111% |
| 1,100 | 10 | 92%, 71 to 112% | 96 to 124% |

**What stands in the way.** No change was tried for these causes, so the days are still unused for tuning.

1. **Days with short prompts lose before any fault.** The prompt route, which lets the others pass the ceiling, has little to do. In days 2000 and 2007, the healthy workers wait for the previous stage
   for 23 and 29% of their time, while 71 and 81% of a token's gap is computation. Probably too few microbatches are in flight for the stages.
2. **A crash finds layers without a standby.** In day 2009, two of the victim's six layers had no second copy, 114 s after a drain and 83 s after a second render began. Memory was about 90% full, and layers moved every few seconds.
   The replay paused streams for 119 s. With b6cd5673 the same crash cost 4 s, and day 2039 had such a pause instead. Day 2022 has it with both.
3. **Overloaded pools queue their prompts.** Seven days have a first token of over 120 s at p99.

## Real processes, alternated

`--scale 16` on 32 idle AMD EPYC cores, with two pools side by side. A time limit cut the runs marked with an asterisk, and prevented a third run of b6cd5673. Tokens were not compared.

| Share, longest pause | b1cbf4b1 | b6cd5673 |
| --- | --- | --- |
| memory-reclaim | 39%, 144 s (\*, 13% steal time); 82%, 0.5 s; 79%, 5.5 s (\*) | 79%, 3.2 s; 78%, 4.9 s |
| tight-crash | 87%, 12.1 s (\*, 13% steal time); 97%, 12.0 s; 96%, 15.7 s (\*) | 101%, 8.8 s (\*); 90%, 23.3 s (\*) |

That shows no gain or loss between the two commits.

Two days ran the same way against release 0.4.0, cut to 250 s, and each with its own commit's warm-up. A time limit cut most runs of the new code before the last and worst phases, so compare the phases.

| Three runs each | b1b23a3 | bf052842 |
| --- | --- | --- |
| Day 2003: share | 90, 91, 86% | 99% (\*), 95%, 97% (\*) |
| Its first 125 s | 97 to 104% | 105 to 112% |
| First token: median, p99 | 11 to 12 s, 26 to 35 s | 5 to 7 s, **39 to 45 s** |
| Day 2008: before its events; during its first render | 103 to 108%; 68 to 81% | 104 to 105%; 68 to 79% (\*) |
| First token: median, p99 | 11 to 14 s, 35 to 49 s | 5 to 8 s, **48 to 68 s** |

So day 2003 confirms a gain in throughput, and day 2008 does not. Both halve the median first token, and lengthen the slowest ones.

`render.toml`, with 24 desktops and cut to 120 s, alternated b1b23a3 with 17dfae98. The third run of the latter did not fit the time limit.

| | b1b23a3 | 17dfae98 |
| --- | --- | --- |
| Share | 102, 102, 103% | **99, 99%** |
| Before the render; after it | 106 to 107%; 100 to 102% | 104 and 108%; **96%** |
| Tokens compared, all exact | 23,147 | 52,861 |

**The new code is 3 to 4 points slower here**, all of it after the render. The cause was not traced. The warm-ups differ too: the new one places the layers at the true link rates.

## Earlier runs that the manual no longer lists

| Case | Code | Result |
| --- | --- | --- |
| slow-ports after the event, one real run on a busy machine | Before b1cbf4b1 | 63%, 3.8 s |
| A cold start from empty disks with four sources, simulated | Before b1cbf4b1 | 348 s |
| 300 sleeping workers and 5,000 streams, real coordinators | f30edf4b | 5,539 tokens/s at 0.77 to 0.96 cores for each coordinator; [a kill paused streams for 6 to 32 s](coordinator-load.md) |

The pools with full memory and the sweeps were last measured for [0.4.0](figures-0.4.0.md) and [0.3.0](figures-0.3.0.md), and in [their bug's entry](bugs/tight-pools-stay-slow.md).
