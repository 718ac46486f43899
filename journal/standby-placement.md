# Standby placement

A slowdown or a crash is absorbed at once only if a balanced contiguous plan exists among the warm
copies. Each copy costs memory, link capacity and a bulk transfer. Figures are from the fluid model;
planner.md states its assumptions.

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
