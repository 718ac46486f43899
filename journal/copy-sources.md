# More sources for caches and weights

## Problem

Only owners sent a cache, so a paused or throttled owner was the bottleneck of its own departure. A cold start used one source, for 1,455 s. A joiner
got its first layer at 25 MB/s from the one decode owner that had it.

## Caches

A follower already pulls explicit ranges, and divides them among its sources. A standby is one more source that never pushes. Its entries came from owners under unrevoked
epochs, and have passed the same fences, which is also why it may take over. So its answer needs only a stamp of an unrevoked epoch, and the leader's word that it is a source.
The leader's copy queue selects it, since only the leader knows who is warm and whose link is free. The owners stay sources of a lower rank, so an unreachable standby costs nothing.

## Cold start

Each origin admitted one recipient for a layer. Four of them could have admitted four recipients, and sent the layer four times. Now all recipients ask the same one first, and
only the admitted one goes on to the others.

24 idle desktops with empty disks, three coordinators and an origin (simulated, one run): **348 s**, with 35 GB from each source. The roofline is 295 s.

## Measurements

A simulated pool of eight with 28 layers and 220 streams, in 160 s with a throttle, a joiner and a drain. Points of `work_ratio` over six seeds, with the standard error.

| Change | Gain | Kept |
| --- | --- | --- |
| Standbys as sources, with the changes of [full-links.md](full-links.md) and [data-path.md](data-path.md) | +4.8 ± 2.2; 5 seeds better | Yes |
| Of that: urgent copies take 60% at a decode node, not 80% | +2.0 ± 1.9; 5 better | Yes |
| A layer's weights before its cache | -0.6 ± 0.8 | No |
| An idle origin also sends an urgent layer that only decode owners have (commit 1862de35, reverted) | -0.1 ± 1.5 | No |

Standbys as sources were not measured alone.

Two joiners with empty disks in a pool of six, with the variants of each seed forked from one warm-up; tokens/s in the next 116 s:

| Variant | Seed 1 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- |
| As kept | 364 | 369 | 336 | 343 | 318 |
| With the origin | 368 | 371 | 335 | 339 | 314 |
| Also a second concurrent download, and a window of 12 chunks at a node without decode steps | 358 | 379 | 339 | 337 | 323 |

A wrong guess, then: that the sources limit a joiner. In each variant it gained a layer about every 35 s, where its link carries the weights and the cache of one in about 24 s.

## Disks

Prefetching all layers under load cost 2%. A busy worker now takes one distant layer after each 5 minutes without a new holding, which fills a disk in about a working day (calculated), and never
starts one in a disturbed pool. A paused worker still prefetches nothing: its owner has asked for the desktop back, and the documents of all releases promise that.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Sources of weights

| Order | Sources | Use |
| --- | --- | --- |
| 1 | Healthy peers, from their memory or their disks; only those on the same switch, if there are any. An idle origin on that switch also serves a holding. | Up to three at once for an urgent download. Peers with decode steps are last. |
| 2 | Peers on other switches, coordinators and origins, and throttled peers without decode steps | Up to four at once, and only for a holding whose sources above are busy or have failed. The origins send a layer to one worker at a time, which then passes it on. |
| 3 | Throttled peers with decode steps | One |

A download leaves a peer that becomes throttled. Within a traffic class, a started download finishes before the next one.
A layer is used only if it matches its BLAKE3 digest; a source that sent wrong bytes is avoided for a minute.
