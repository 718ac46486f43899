# Paired against scattered standbys

When one node is the standby of a whole stage, it reads all of that stage's weights after a fault, and then computes
all of its layers. Does it help to give each group of a few layers to another node?

## Method

`benchmarks/scattered_standbys.py` replaces the planner's decisions. The scenario is real-size.toml with 26.8 GB a
node, cut to 90 s, with one event at 30 s: desk-14, a fastest decode owner with six layers, is throttled to 30% or
killed. The hardware is `separate-machines`. Standbys have the cache in memory and the weights on disk. Each case was
simulated once, on b394bdd; none ran on real processes.

## Results

Shares are `work_ratio` in the 30 s before the event and the 60 s after it, pauses included.

| Layers in a group | Crash: longest pause | Crash: share | Render: last cutover after | Render: longest pause | Render: share |
| --- | --- | --- | --- | --- | --- |
| 1 | 4.4 s | 0.64, 0.61 | 5 s | 2.5 s | 0.65, 0.61 |
| 2 | 8.0 s | 0.64, 0.48 | 9 s | 2.5 s | 0.64, 0.58 |
| 3 | 11.4 s | 0.61, 0.45 | 13 s | 2.7 s | 0.61, 0.49 |
| 6 (paired) | 22.2 s | 0.68, 0.38 | 24 s | 2.3 s | 0.71, 0.52 |

- **The pause at a crash is the disk read:** about 0.9 s plus 3.55 s for each layer of a group, against 3.5 s for one
  read. Groups of three exceed 10 s. Only smaller groups or weights in memory can shorten it much.
- In a render, each layer cuts over as it is read, and no pause reaches 3 s.
- After the event, groups of one gain 22 points over pairs in a crash and 8 in a render. Groups of two gain 10 and 5.
- Before the event, the scattered plans were 4 to 10 points below the paired one. The cause was not isolated: the phase
  is short, and the standbys' memory changes the prompt route too.

## What was wrong with the fixed plan

The shares say little about a good plan. I guessed that a prompt layer costs 0.6 of a decode layer, and put the victim's
standbys on the fastest nodes with room, whatever their load. With groups of two, these were the three slowest decode
owners. In a sample 40 s after the crash they were 96 to 100% busy, while the three fastest survivors, whose memory was
full, were 28 to 34% busy, and the ten nodes without decode layers 21 to 46%. No link carried more than 40% of its rate.
Standbys must be chosen by the load after the failover, and nodes that own only prompt layers are candidates.

Not measured: the cost of more stages by itself, microbatch counts, and the time in which a new standby catches up.
