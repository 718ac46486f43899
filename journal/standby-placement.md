# Standby placement

A slowdown or a crash is absorbed at once only if a balanced contiguous plan exists among the warm
copies. Each copy costs memory, link capacity and a bulk transfer. Figures are from the fluid model;
planner.md states its assumptions.

The sections up to "Little memory" describe the first design. "Overlapping faults" revises its budget
and its node order.

## Design

For each owner, a dynamic program finds the fewest copies that allow a plan without it. Failovers
that already work are ranked first, then those that need new copies; together they are the *cover*.
Further passes tighten the limit on the slowest stage to 1.6, 1.3, 1.15 and 1.07 times the optimum,
until 1.5 standbys per layer are spent. Large and small stages alternate, with the smallest at the
ends, and swaps give each stage neighbours with enough spare memory.

## Each of the 24 nodes as the victim

| Pool, mode, fault | Share of the new ceiling, seconds 2 to 12 | Seconds to 80% |
| --- | --- | --- |
| render.toml, warm, 30% speed | 0.96 (0.85..0.97) | 0 for all |
| render.toml, warm, crash | 0.95 (0.84..0.96) | at most 1 |
| render.toml, weights only, 30% speed | 0.42 (0.38..0.64) | 47 (17..88) |
| render.toml, off, 30% speed | 0.41 (0.37..0.97) | 118 (0..188) |
| real-size.toml, warm, 30% speed | 0.93 (0.63..0.97) | 7 of 24 over 10 |
| real-size.toml, warm, crash | 0.88 (0.49..0.97) | 9 of 24 over 10 |
| one random pool of 24, warm, 30% speed | 0.95 (0.91..0.97) | 0 for all |
| one random pool of 24, warm, crash | 0.94 (0.81..0.97) | at most 1 |
| two random pools of 12, warm, 30% speed | 0.88 (0.64..0.97) | 4 of 24 over 10 |
| two random pools of 12, warm, crash | 0.79 (0.46..0.96) | 11 of 24 over 10 |

The warm runs end 30 s after the fault. Without standbys about half of the victims miss 120 s: a
layer takes 40 s, a node copies one at a time, and the victim is the only source of its caches.

## How many copies (office-day, 6 seeds, before the cover was protected)

| Standbys per layer | Share of the ceiling | Transfers, GB |
| --- | --- | --- |
| 2.25, depth 4 | 0.863 (0.833..0.880) | 332 |
| 1.75 | 0.867 (0.844..0.888) | 307 |
| 1.75, no 1.07 pass, 0.5 not spent on new copies for depth | 0.881 (0.481..0.897) | 241 |
| **1.5, 0.25 not spent on new copies for depth** | 0.887 (0.844..0.897) | 238 |
| 1.25 | 0.879 (0.836..0.896) | 218 |

**Wrong guess:** that depth is cheap insurance against overlapping faults. Every move shifts the
stages, and copying the depth again costs more than it saves. The differences are small next to the
spread over seeds, and depend on the assumed 5% cost of bulk transfers.

**No gain:** a node order that also leaves each node room to pass on its neighbours' layers gave
0.862 (12 seeds) against 0.867 (6 seeds). It was not kept.

## Moves evicted the cover

The 0.481 above was a crash that found no warm copy. Counting the owners without a warm failover
every 10 s showed up to five at a time, for minutes, in all 6 seeds. On 32 GB nodes a target's new
layers evicted the standbys on which a neighbour's failover depended.

- Ranking working failovers first, and copying the missing cover urgently, shortened some of the
  gaps but left them in all 6 seeds.
- Requiring a target to leave room for the cover, and ranking the cover above all other standbys,
  left 4 of 6 seeds without any gap in the first 270 s. The others had at most two exposed owners.
  Throughput did not change (0.887).

A target may still evict the cover for a gain above 8%. This is a real trade-off on real-size.toml,
where 168 layer slots hold 80 layers (one seed):

| Tolerance | After the render | The crash 240 s later |
| --- | --- | --- |
| 20% | stays at 0.85 | warm failover, then 0.54 to 0.69 |
| **8%** | 0.7 for 60 s, 0.98 after 130 s | cold: 20 s for weights, then a replay of over 130 s |

With real overhead, 0.85 would sit at the edge of the promised 80%, so the default is 8%
(`COVER_TOLERANCE`). An eighth slot per node would ease this; it needs a planned cache below about
480,000 entries.

## Little memory

An even split of each stage between both neighbours can leave gaps where memory is tight, so a
second attempt fills the preceding nodes first. It was added together with other changes, and its
gain alone was not measured. Copies whose cache does not fit are held as weights only.

## Overlapping faults

Real office-day runs absorbed the first fault at 0.93 to 0.99 of the best plan. Later faults left a
slowest stage of 11 to 13 layers for 30 to 50 s. Three causes: a 32 GB node cannot follow a shift of
more than about two layers, 128 GB nodes used a third of their slots, and a spare node was relocated
while it was a neighbour's cover.

The model became stricter first: a stage on a throttled node stalls, cache replication takes its
share of the owner's link before bulk transfers do, and transfers cost up to 6%. The cache headroom
fell to 1.07. The first design then gives 0.856 on office-day instead of 0.885.

Changes:

- **Depth.** Spare memory holds warm copies up to 8 layers from the stage, and weights up to 10. An
  owner sends every new entry to every standby, 4.3 MB/s each at peak load, so its link is the limit:
  55% for new standbys, 70% for those that are warm already.
- **Few copies after a fault.** For 240 s, only the cover and the 1.6 pass copy anything, and that
  pass evicts no warm copy. New copies on a degraded node cost five times as much.
- **Any order among the warm copies** (`order_search.py`). A beam search lets a node with many copies
  move to the other side of one with few, which then keeps its layers.
- **First order.** Nodes with few and many spare slots alternate, with the fewest at the ends. Slow
  nodes that own nothing get a position and standbys.
- A node that is degraded or part of the cover is not relocated.

| Scenario, share of the ceiling | Before | After |
| --- | --- | --- |
| office-day (12 seeds) | 0.856 (0.839..0.872) | 0.912 (0.903..0.922) * |
| office-day, other victims | 0.827 (0.479..0.899), 12 seeds, with replays | mean 0.915, least 0.894, 8 seeds |
| steady (3 seeds, as all below) | 0.990 | 0.994 * |
| noise | 0.874 | 0.884 * |
| render | 0.952 | 0.972 |
| crash | 0.883 | 0.941 |
| crash-cold | 0.766 (0.171..0.784) | 0.982 * |
| real-size | 0.584, in the earlier model | 0.930, no replay |

\* With the 1.3 pass after a fault, which the table below then removed.

On office-day, transfers fell from 246 to about 80 GB, and the mean number of owners without a warm
failover from 1.34 to 0.1. In the traces, the rest follows a crash or a drain and can last a minute.
The busiest link now spends 0.81 of its capacity on activations and replication instead of 0.65, and
the cutovers move 414 layers instead of 260. The goal of 0.93 was missed. In the model, 5% speed noise
costs 2 to 5% before any fault, and the ceiling counts throttled nodes, which stall a real pipeline.

Each variant alone, as the mean of 8 seeds of office-day and of 8 with other victims:

| Variant | Office-day | Other victims (least) | Transfers, GB |
| --- | --- | --- | --- |
| 1.6 and 1.3 passes after a fault (the base of the other rows) | 0.911 | 0.910 (0.857) | 95 |
| **1.6 pass only** | 0.915 | 0.915 (0.894) | 72 |
| no search over orders | 0.904 | 0.900 (0.874) | 93 |
| beam width 8 instead of 3 | 0.911 | 0.910 (0.859) | 95 |
| 45% and 55% of the owner's link | 0.902 | 0.905 (0.890) | 131 |
| transfer penalty 0.3 | 0.912 | 0.908 (0.861) | 84 |
| target timeout 25 s | 0.908 | 0.912 (0.883) | 103 |
| also targets of half a copy per node | 0.912 | 0.912 (0.888) | 96 |

**Wrong guess:** that depth alone would do. Repairs evicted warm copies for new ones, which took a
minute on the busy links. Forbidding that eviction took three seeds from 0.900, 0.901 and 0.884 to
0.903, 0.919 and 0.911.

First orders, in an early version without the stall (4 seeds each of office-day and other victims):

| Order | Office-day | Other victims |
| --- | --- | --- |
| large and small stages alternate | 0.893 | 0.787, with a replay |
| fewest spare slots at the ends; the others' largest stages in the middle | 0.894 | 0.903 |
| the same, largest stages near the ends | 0.856 | 0.898 |
| **the same, largest stages near the quartiles** | 0.902 | 0.915 |

**Failure:** where all nodes have 30 GB, that order put six-layer stages at the ends, and a crash
there left 0.35. Such pools keep their smallest stages at the ends; real-size.toml went from 0.786 to
0.930, together with the hysteresis of the depth. With one peak of stage sizes instead of two, one
seed of three needed a replay.

Each node as the victim: the share in seconds 2 to 12, and the victims of 24 that need over 10 s to
80%. "Before" is from the earlier model.

| Pool, fault | Before | After * |
| --- | --- | --- |
| render.toml, 30% speed | 0.96 (0.85..0.97), 0 | 0.97 (0.91..0.99), 0 |
| render.toml, crash | 0.95 (0.84..0.96), 0 | 0.97 (0.83..0.98), 0 |
| real-size.toml, 30% speed | 0.93 (0.63..0.97), 7 | 0.98 (0.75..0.99), 1 |
| real-size.toml, crash | 0.88 (0.49..0.97), 9 | 0.97 (0.58..0.98), 4 |
| two random pools of 12, 30% speed | 0.88 (0.64..0.97), 4 | 0.92 (0.57..0.99), 3 |
| two random pools of 12, crash | 0.79 (0.46..0.96), 11 | 0.92 (0.36..0.99), 4 |
| one random pool of 24, 30% speed | 0.95 (0.91..0.97), 0 | 0.976 (0.914..0.994), 0 |
| one random pool of 24, crash | 0.94 (0.81..0.97), 0 | 0.974 (0.912..0.993), 0 |

The worst victim of the 12-node pools became worse. Before the order for little memory was added,
their least values were 0.74 and 0.53, so the choice between the two orders is wrong for one of them.

## Seven layers a node

The real-size workers lent 26.8 GB instead of 30: 168 slots, of which two copies of each layer need 160. With that
memory the fluid model reproduces their poor failovers. An even split left gaps, so the placement filled the
preceding nodes first, and a node of speed 0.25 was the only standby of four layers. It now repeats the even split
without the slots that later stages need, which one backward pass computes.

Share of the new ceiling in seconds 2 to 12 of a render, with each node as the victim: mean (least).

| Variant | Speeds of real-size.toml | Random speeds | Other random speeds |
| --- | --- | --- | --- |
| Preceding nodes first | 0.855 (0.35) | 0.887 (0.62) | 0.841 (0.48) |
| **Even split with reserved slots** | 0.882 (0.61) | 0.892 (0.68) | 0.880 (0.58) |
| Preceding first; order from 10,000 annealing steps on the estimated overload | 0.842 (0.59) | 0.843 (0.53) | 0.837 (0.41) |
| Reserved slots; medium stages beside the largest | 0.610 (0.38) | 0.875 (0.57) | 0.888 (0.55) |
| Reserved slots; two small stages between large ones | 0.858 (0.50) | 0.760 (0.42) | 0.877 (0.54) |

**Wrong guess:** that the node order was at fault. Filling the preceding nodes remains the last attempt, because
with six slots a node it covers one more stage.

On real processes, with that memory at `--scale 16` and one run each, the largest stage's render was recovered
after 71 s before the change and after 67 s with it; both paused for 2.0 s. So little memory explains about 70 s of
the 159 s at real size.

## The last stage

A render on the owner of the last layer was recovered after 28 s and 1 s in two runs of earlier commits, and not
within 100 s in one of 3c6ae26, whose status was not kept. A second run of that commit took 15 s; the
victim kept one layer. In the standbys of ten other runs of this pool with the
same last node, before and after that commit, the best plan without it has a slowest stage of 9 to 11 layer times;
without the first node it is 7.5, and the optimum is 6.8. The last stage has five layers, one of them costly, and one
neighbour of speed 0.5, which can pass layers only to a 32 GB node. Once a plan runs, only the 1.6 pass may evict a warm
copy, and that pass accepts 10.8.

The weakness was general. I had judged the ends on one random pool. On 20 (speeds 0.25 to 1, 32 to 128 GB, 4% noise,
70 s of running), the best warm plan without the last node reached 0.77 of the optimum on average.

Each cell is the worst single failover of a pool, as the mean of 20 pools or seeds. The last three columns are shares of
the ceiling over whole scenarios, from 10 or 20 seeds.

| Variant | render.toml | 24 random nodes | 16 | office-day | render | crash |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 0.83 | 0.71 | 0.56 | 0.913 | 0.974 | 0.944 |
| A: a contingency may move a node from up to four positions away into the gap | 0.89 | 0.76 | 0.72 | 0.913 | | |
| A, and the 1.3 pass may evict | 0.86 | 0.73 | 0.72 | | | |
| A; small stages at the ends; tightest nodes in the middle | 0.95 | 0.94 | | 0.900 | 0.958 | 0.925 |
| A; fastest nodes beside the ends; tightest in the middle | 0.97 | 0.94 | 0.78 | 0.918 | 0.958 | 0.931 |
| B: a just sufficient neighbour, then a second one with spare memory; tightest in the middle | 0.96 | 0.95 | 0.76 | | 0.967 | 0.933 |
| **A and B** | 0.96 | 0.94 | 0.84 | 0.912 | 0.967 | 0.933 |
| A and nearly B, with the tightest nodes near the ends as before | 0.93 | 0.87 | | 0.904 | 0.973 | 0.943 |

With the fastest nodes beside the ends, the crash of one left 0.8 owners without a warm failover on average, against 0.14.

**The price** is 0.7 to 1.1% in render and crash. The share of four-layer ranges whose owners can all fail without a replay
fell from 0.84 to 0.79 on render.toml's pool, and to 0.82 on random ones. crash-cold.toml, whose victims happened to be covered, now needs
the replay that it was written for: on real processes its share fell from 89.7% to 34.5%, with all streams resumed after 442 s instead of 2.5.

On real processes, the last stage's failover now has a slowest stage of 7.1 layer times instead of 9 to 11. Three runs recovered after
20, 3 and 0 s; the first during ten urgent standby repairs, and the last with the smaller chunks of replication.md.

Pools of 12 nodes stay at 0.54 for their worst node, and real-size.toml with 26.8 GB at 0.41; a failover that needs a replay counts as 0.
Memory limits them: twice the depth, 2.5 standbys per layer and a 50 times larger weight on balance each changed those figures by at most 0.02.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Replicas

| A node has | Memory, at peak load of the 140 GB model | It can decode the layer after | It can compute its prompts after |
| --- | --- | --- | --- |
| Weights and live cache | 3.6 GB | no delay | no delay |
| Live cache, weights on its disk | 1.8 GB | one disk read | one disk read |
| Weights in memory | 1.75 GB, and a prompt cache | a copy of the cache | no delay |
| Weights on its disk | none | a copy of the cache | one disk read |
| Nothing | none | a copy of both | a copy of the weights |

A plan leaves room for the cache of the running and the next waiting streams, and for the growth of young ones. It then leaves room for a second copy of every layer's
cache, unless that costs over 12% of the throughput. Only the rest goes to a prompt route. What the plan leaves free holds the standbys' weights, first for the largest groups,
then third copies, and weights near the node's stages. New third copies are made only while the pool is idle.

- A replay recomputes all layers up to the last lost one, so the last layers get their copies first. A layer without room for a copy
  takes that of one at least eight layers earlier. So does a layer whose standby would read weights for over 11 s after one owner's loss.
- An owner's standbys are scattered. Each layer's goes to the node that would be least busy after taking it over,
  counting further hops, disk reads, room for the weights, the node's link, and the transfers that create the copy.
- A standby is in another `failure_domain` than its owner wherever such a node has room.
- A throttled node keeps its copies, so that it can take its layers back. They are also made again on healthy nodes, since
  a second slowdown would leave those layers no fast owner, but only in memory that no other layer's second copy needs. New copies avoid it, unless the other nodes with room
  cost more: for example, those in the owner's failure domain. The link limit below goes first.
- A throttled node has no standbys while it is the busiest node and the others cannot hold the model, because their traffic would use
  its CPU quota. Its copies move to nodes with room. Any other layer has one copy until the slowdown ends.
- While streams run, a new second copy must fit into 70% of the node's incoming link, or 15% if the node is throttled and owns layers.
  A throttled decode owner gets one only if the copy would otherwise be in its owner's failure domain.
- A better standby replaces an existing one only while no layer moves and none lacks its second copy. The old one stays until the new one has the weights too.
- A node that would be the bottleneck after taking over several layers of one owner hands some of those copies to others.
- A leaving owner's layers keep their second copies, unless its moves would otherwise have no memory.
- A second copy that is in a plan's way is first made again elsewhere, as urgently as the plan's own transfers. A plan that adds about 50% to the throughput takes its memory
  at once for decode layers and a throttled node's prompt layers, as does an urgent target whose transfers have not advanced for 12 s. The layer has one copy until the second is made again. `layerpool status` reports that as `single_copy`.
- If four or more layers have no room for a second copy anyway, a gain of 2.5% takes such memory at once, for any layer.
