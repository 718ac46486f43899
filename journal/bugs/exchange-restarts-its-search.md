# A stopped pipeline restarted its search without end

**Found by** an existing simulated test, once the simulator charged the planner's search its time.

**Symptom.** Full nodes had stopped to exchange layers for a drain. The pipeline had not resumed 148 s later.

**Cause.** The target evicted a copy to make room for weights. The loss of a warm copy made the target outdated, and during the new search the holdings took that copy back, and evicted the weights.
A search that ends within its first tick hid this.

**Fix.** After a search has ended, a lost copy outdates the target only if that layer's future owner has no warm cache.

**Cost.** None is known.

**Test.** `test_drain_ends_although_the_owner_cannot_reach_the_only_spare`.
