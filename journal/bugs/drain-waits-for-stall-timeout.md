# Drains of small pools waited 12 s for their last layers

**Found by** a developer (a model), from the duration of the checkpoint's migration test.

**Symptom.** The log showed targets that left one to five layers on the drained worker, and a cutover 13 to 20 s later.

**Cause.** A layer on a leaving node cost 5% of the throughput. Among three nodes, one layer, above all the last, can be worth more.
Only the stall timeout raised that price.

**Fix.** While a node is vacated, the price is at least one over the number of usable nodes.

**Test.** `test_first_target_of_a_drain_in_a_small_pool_moves_every_layer`.
