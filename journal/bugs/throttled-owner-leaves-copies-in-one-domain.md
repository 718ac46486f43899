# Second copies stayed in their owner's failure domain while the other domain's node was throttled

**Found by** an independent tester (a model) of the planner, who read the fix of standbys-slow-throttled-owner.md.

**Symptom.** A throttled decode owner was the only node with room in a second failure domain. The other nodes' layers got their second copies in their owners' domain,
so the loss of that domain would have replayed every stream.

**Cause.** That fix refused every new second copy on a throttled decode owner, before the costs that prefer another domain were compared.

**Fix.** The node is refused only if that does not put the copy into its owner's domain. The limit of 15% of its link applies, as before that fix. Pools without failure domains are unaffected.

**Cost.** The copies use the node's CPU quota. In these simulated pools, the victim was alone in its domain, or with one other node in the last. Each pair was forked from one warm-up, and the figures are
the share of the new ceiling in the 150 s after the slowdown, and the recovery. No pause was over 2.4 s.

| Pool | Without the fix | With it |
| --- | --- | --- |
| tests/simulation/test_throughput.py with 1.5 copies of memory, victim a | 99%, 2 s, 10 caches on the victim | 96%, 2 s, 14 caches |
| `draw_scenario(42, range(2, 8), 2)`, desk-01 and desk-02 | 87%, 0 s and 92%, 22 s | The same |
| `draw_scenario(2, range(2, 11), 1.3)`, desk-05 | 80%, 1 s | The same |
| one-copy.toml, desk-01 | 95%, 12 s, 13 caches | 88%, 29 s, 17 caches |

**Limit.** A layer for whose second copy no other node has room at all still has one copy until the slowdown ends. That case lowered one-copy.toml's throughput to about 60% for a minute.

**Test.** `test_throttled_decode_owner_gets_the_copies_that_only_it_can_hold_in_another_domain`.
