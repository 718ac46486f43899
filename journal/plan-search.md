# Searching both routes at once, and prompt owners without cache

## Problem

The first undisturbed real run of office-day.toml with [two routes](objective.md) reached **73%** of the ceiling (ba9fd64, one machine, 1.3% steal).
Release 0.1.0 had 86.5%, and the simulator said 89 to 99%. Its record showed:

- After the first render, the immediate search found no useful pair of routes, and fell back to one route at 69%. Four desktops idled.
- The target that would restore the prompt route needed up to seven layers on one node, each with its cache. It changed twice, and never arrived.
- The three desktops that render were neighbours and held each other's third copies. With all three slow, the pool ran at 42 to 50%.

## Instruments

A 24-node simulation takes ten minutes on a busy machine, which is too slow for choices inside the search. Two throwaway scripts drove the
production planner instead. Their truth is the planner's own cost model, so they only rank searches and layouts, and overstate throughput by 5 to 10 points.

- **Snapshots** of a pool just after a render, searched again with other methods.
- **Profiles:** warm a pool up, slow each of its twelve fastest nodes in turn, and take the immediate plan's share of the ceiling.

## The search

The dynamic program fixed the decode route first. It could not give a little decode time away to make a prompt route possible.

| Snapshot | Dynamic program | Annealing, no copy | One layer for each node | Eight times the steps |
| --- | --- | --- | --- | --- |
| real-size, desk-06 slow | 0.93 | 1.05 | 1.06 | 1.06 |
| real-size, desk-14 slow | 0.87 | 0.87 | 0.97 | 0.97 |
| half-memory, desk-14 slow | 0.85 | 0.85 | 0.84 | 0.88 |
| office-day, desk-20 slow | 1.12 | 1.12 | 1.16 | 1.16 |

| Option | Result |
| --- | --- |
| One program over both routes' boundaries | Not built: about 400,000 transitions for each limit on the decode stages, and the order stays fixed. |
| An annealer in C | Not built: it would repeat the cost model, and make every coordinator need the compiled module. Eight times the steps gained at most four points. |
| **200 neighbours in one numpy pass, and one drawn by its Boltzmann weight** | About 120,000 plans a second. The cost model has only this form. A target search takes 1.5 s of CPU time for 24 nodes, an immediate one 80 ms. |

The risk had to become an array operation too, so that the walk sees it. It is computed for the best 24 neighbours of each step.

| Mean and worst immediate plan, by profile | half-memory | real-size | office-day |
| --- | --- | --- | --- |
| First plan by the previous search | 0.90, 0.80 | 0.80, 0.57 | 1.03, 0.90 |
| Annealing; risk linearized at 80%, exposure as a step | 0.88, 0.72 | 0.80, 0.47 | 1.07, 0.97 |
| Annealing; Hall's ratio for each range, exposure by the count of layers | 0.92, 0.83 | 0.87, 0.74 | 1.07, 0.98 |
| And prompt owners without cache | 0.92, 0.83 | 0.88, 0.77 | 1.10, 1.04 |
| And a fourth copy where links allow (five pools instead of three) | 0.92, 0.82 | 0.88, 0.76 | 1.12, 1.02 |

All rows use the new immediate search except the first. A higher price or norm for the risk did not improve the worst case at real size: 0.71 to 0.76.

## Prompt owners without cache

A prompt's layers read only that prompt's own entries. So a new owner on the prompt route needs the weights and the prompts in progress, which are
about 2% of the cache. It pulls those when a chunk is blocked, and the rest as a repair. A move then takes half the time over the link, 3.5 s from the disk,
and none from spare memory, which costs no link time because weights do not change. Spare memory therefore holds the weights of the five layers on each side of a node's replicas.

The gain is largest where memory is ample. At real size no node has room for a further layer's weights.

## Whole runs in the simulator

office-day.toml with seeds 17, 1, 2 and 3, which change the first plan and the requests. Each row adds to the one above.

| Planner | Share of the ceiling |
| --- | --- |
| ba9fd64 | 92% (seed 17) |
| Annealing | 89, 99 and 91% |
| Prompt owners without cache; copies urgent from a gain of 3% | 97, 100, 94 and 93% |
| The decode route's copies first; uploads of weights in the time to ready | 97, 99, 94 and 91% |
| Prices for abandoned replicas; drains wait for a good plan; targets are kept | **99, 99, 99 and 94%** |
| The same with a fourth copy | 100, 97, 95 and 96% |

The fourth copy also made the warm-up's standbys settle later, so `max_copy_count` stays 3. With copies urgent from 3% in a healthy pool too, the worst 30 s after
the joins of a 64-node pool fell to 94%; the threshold is 15% there.

## Real runs

The first 270 s of office-day.toml, alternately on an otherwise idle machine. 8a9c344 is the third row above, with a fourth copy.

| | 68d515b | 8a9c344 |
| --- | --- | --- |
| Share of the ceiling | 73.5, 86.8, 85.5% | 94.1, 88.3, 96.9% |
| CPU time withheld | 21.5, 0.9, 0.1% | 9.3, 0.1, 0.0% |
| Longest pause | 2.2, 2.3, 2.0 s | 2.6, 10.1, 2.5 s |
| Recovery from the first render | never, 13, 18 s | 0, 20, 0 s |

The whole scenario reached 91% on 82c1542, with 6.3% withheld. Its worst minute, with three desktops slow, was at 75%. A run of an intermediate commit at a load
average of 36 reached 79%, which says little.

The first 270 s of half-memory.toml, likewise. The first run of 68d515b had 55% of its CPU time withheld, and reached 34%; it is left out.

| | 68d515b | b70ffef |
| --- | --- | --- |
| Healthy | 96, 98% | 96, 101, 91% |
| After the render | 75, 82% | 91, 89, 89% |
| Recovery | 138, 3 s | 0, 2, 2 s |
| The 60 s after the crash | 67, 62% | 50, 74, 68% |
| Longest pause | 2.0, 2.4 s | 2.5, 2.4, 2.3 s |

## Real size

With 168 slots for two copies of 80 layers, each of the five slowest desktops must be the only standby of seven layers. A render on either decode owner leaves it three or four to decode, beside
their prompts, and no faster node has a free slot. The profiles' worst victim therefore stays at 0.72 to 0.82 in 16 first plans. These did not raise it:

| Tried | Worst victim, mean of the pools |
| --- | --- |
| The present risk | 0.78 |
| Norm of order 4 instead of 10 | 0.75 |
| The missing speed of a range instead of its ratio | 0.68 to 0.76 |
| Three times the steps | 0.75 |

In real-size.toml, `most_layers` is a tie that usually selects the first layer's owner, and first plans often put the slowest desktops beside it. That owner's profile was 0.82, against 0.88 for the mean victim,
and only one side can relieve it later. Weighting the ranges at the model's ends by 1.2 gave 0.84, and by 1.4 0.88, while the worst of all victims fell from 0.78 to 0.76 and 0.75.
The weight is 1.3: a trade between victims, and no gain for the worst case.

Selecting the best of four first plans by their real failovers would gain about 0.03, by that spread. It was not built.

## Mistakes

- A plan whose nodes were all absent had no stage, and so an infinite value.
- Two stages of one node with loaded weights between them counted as contiguous. The layers between had no cache, so failovers could not use them.
- Completing the first placement of standbys with cache-only copies hid the sweep that would have found full ones: at real size, 0.8 nodes in each pool could not fail without a disk read.
- The pulls of a new prompt owner first had the class of a cutover's tail. They delayed the decode route's own tails, for a pause of 3.4 s.
- A planned cutover accepted a copy at 98%. The missing 2% are whole sequences; their pull outlasted the stall timeout, and the revocation replayed them (6.1 s).
- Weights within twelve layers took a 128 GB desktop over two minutes to read, and within eight 90 to 120 s. Profiles were the same with five.
- A move to layers without cache cost as much as staying on half-copied ones, and giving up replicas cost nothing. A throttled desktop went to a distant layer for a
  negligible gain, and after its recovery changed its stage three times without ever becoming a standby.
- After a cutover that freed memory for a target, the next search preferred the way back, which was ready at once. At real size the pool alternated every 5 to 10 s.
- During a drain the whole score was discounted by the time to ready, as in a recovery. A plan at 63% that was ready at once then beat one at 100% in 40 s.
- The time to ready ignored that one slow node may be the only source of several layers' weights. After one crash, the copy that mattered took 60 s behind five others.
- An immediate plan gave a full node a prompt layer whose weights it had, while its old layers were still pinned. The cache capacity fell until the cutover settled, and after 6 s
  streams were preempted: 18 of them and a pause of 5.9 s in one simulation. A pause of 10.1 s in one real run of 8a9c344 probably had that cause; its log was not kept.

## What remains

- **A chain through full nodes.** In one of 92 random cases (`--seed 104`, desk-02), the only fast neighbour was full of decode layers. It would first have to pass some on, and the search
  plans only one step that frees memory, and only of prompt layers. A horizon of 120 s changed nothing, nor did starting that step's search from the dynamic program.
- **One slow node with all the spare memory.** With two copies' worth of memory (`--seed 200`), that node was the only standby of most layers, and still copying when it was throttled. A later crash needed a replay.
- **Slow decode owners.** In the real run at real size, a cutover gave a desktop of speed 0.25 a fourth decode layer for a predicted 6%, and the rate fell by 7%.
- **Short prompts** count as load for the prompt route, although they never take it.
- **Constants.** The planner now has 50 parameters and about 100 module constants.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Searches and cutovers

The search is simulated annealing. A move assigns a few adjacent layers to another node, or shifts a range of boundaries by one
layer. Some moves change both routes. It runs after each event, and then at growing intervals. An error in it is logged, and the running plan stays.
A search starts from the best of these plans:

- The running plan and the last target.
- The last target with prompt layers moved from the busiest nodes to the least busy, such as a joiner.
- One stage for each node and route. A node that is new on a route goes where the fewest bytes must move.

The leader first searches for a **step**, which needs no transfer, and then for a **target**. The workers fetch the target's
holdings, first those that relieve a busy node most for each missing byte. The end of a transfer starts a search for a further step, which must gain 0.3% if its moves are the target's.
A pending target is replaced only by one that gains the full margin over it.

A node is throttled once its jobs have lost 0.55 s. Where the typical node has had long stalls in the last two minutes, as with steal time,
the threshold is three times such a stall.

| Mode | The running plan | The planner |
| --- | --- | --- |
| `FIXED` | Is valid, and rebalancing is off | Only places standbys |
| `BALANCING` | Is valid | Keeps it unless another gains a margin, which grows with the noise of the speeds. A target's transfers go first if it gains 2.5%. It is urgent if it gains 8%, or 4% while a node with a throttle or a full port decodes. |
| `VACATING` | Uses a node that can leave, or lacks memory for the cache | Copies at full rate. It accepts any plan without the node 70 s after a drain, 8 s after a pause, or once no transfer has advanced for 12 s. A drained node keeps second copies until they are replaced, for up to 100 s. |
| `RECOVERING` | Cannot run | Selects the plan that is ready soonest, and improves it afterwards |

A target may be a **shift**: a full node gets a layer once one of its own has moved on. It may pass four full nodes in a row, and each of its
steps may lose throughput until the next. Full nodes that would have to exchange layers in a cycle keep them.

A drained node computes until better owners than its standbys are ready. A drain ends within 70 s plus the time of its transfers, whatever that costs in throughput.

For 5 s after an enrolling desktop has changed the first plan, the workers fetch only its layers, and no standbys.
An idle pool also stores each layer on a node that has no cache of the layers near it, for a replay.

A desktop that joins with an empty disk needs at least 15 s for each layer of the 140 GB model, and twice that with its cache.

| Option | Effect |
| --- | --- |
| `--standby-mode weights` | Each layer has one owner for both routes; standbys hold weights only |
| `--standby-mode off` | The same without standbys |
