# Second copies go to the last layers first

**Problem.** `tight-crash.toml` paused for 162 and 214 s in two simulated seeds. Its memory holds 74 to 80 second copies at the cache's reserve, and the missing ones were
among the last layers, where a replay recomputes the whole model.

| Change | Result, simulated |
| --- | --- |
| Placement in descending order, and a layer without room takes the memory of one early copy | Seed 46 still replayed for 151 s: layer 77 had no copy, beside 2, 4 and 9. The nodes held more copies than fit at the grown reserve, so one was not enough. |
| It takes as many early copies as it needs, on the node where the last of them is earliest | Seeds 45 and 46: 91 and 101% of the ceiling, with pauses of 14.9 and 4.5 s |
| The same with a limit on the disk reads of one standby, and concurrent changes to recoveries | 101 and 102%, with pauses of 8.0 s |

The order alone is not enough, because an existing copy keeps its memory, and plans change after the first placement.

**The pause is now the disk reads.** In seed 45 one standby read four layers, 3.5 s each. A standby's cost now grows with the square of its reads, and a settled pool displaces an
early copy rather than give a standby more than 11 s of them. Room for a takeover is counted at the cache in use, as a recovery does, and not at the reserve.

**The price of a missing copy** is 4%, so the rounding of one node's free memory can outweigh a layer's gain. A fastest desktop that returned to this pool got no layers, even from a
search of 600 steps (0.77 of the ceiling predicted, against 0.99). A price of 1.5% and moves that change both routes fixed that. But at 1.5%, a small pool left one layer without a copy
although another plan had room (`test_every_layer_has_a_second_copy_of_its_cache`). So only the smooth score that guides the search has the lower price.

That pool had nearly all of its free memory on one node, whose own layers cannot use it. The score now counts that, and those layers get their copies first.

**Copies on a throttled node.** A throttled owner becomes the standby of its former layers. If their new owner slowed down next, its layers went back to the throttled node, at half of the throughput
for 40 to 60 s. Such copies are now made again on healthy nodes. My first version replaced all of them at once. In a pool of eight with empty disks that meant 45 GB of caches and files for a
render of 120 s, so while layers move, only the cheap ones are replaced.
