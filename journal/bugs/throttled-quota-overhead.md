# The sequence log and speed probes used a throttled node's CPU quota

**Found by** a developer (a model), who attributed the simulated victim's CPU time in the pools of tight-pools-stay-slow.md.

**Symptom.** The pool of six stayed at 75 to 79% of the new ceiling with the ceiling's own layer counts. Its victim must keep three layers, and used 299 of its 300 ms
in each second. So every other use of that time lowers the throughput.

**Cause 1.** The victim still had the weights of layer 0, so it held a copy of the sequence log. Since usage-lost-at-stop.md's second fix,
each commit sends an update: 31 frames a second here, as many as the victim's microbatches.

**Fix 1.** Healthy members take the place of a throttled holder. It keeps its copy only if there would otherwise be fewer copies.

**Cause 2.** A speed probe keeps the compute thread busy for 0.5 s, and ran every 4 s. That took 3% of the quota.

**Fix 2.** After two probes, a due probe is skipped for up to 15 s while the node's latest samples still show the slowdown.

| Simulated, `work_ratio` after the slowdown; each pair forked from one warm-up | Without | With both fixes |
| --- | --- | --- |
| Six desktops, seeds 12 and 13 | 79, 79% | 85, 85% |
| Three desktops, seeds 5 to 7 | 87, 92, 82% | 88, 96, 84% |
| Seven desktops, seed 3 | 85% | 87% |

**Cost.** During a slowdown, a worker without layer 0 can hold output token ids. If a throttled node becomes faster but stays throttled, its estimate follows
after up to 32 s instead of 8 s. The end of a throttle is noticed as soon as before.

**Tests.** tests/simulation/test_throttled_quota.py, and `test_a_throttled_node_is_probed_rarely_while_its_samples_show_the_quota`.
