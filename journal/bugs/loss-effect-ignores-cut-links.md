# `loss_effect` ignored cut links

**Found by** an independent tester (a model) of the fixes for cut links, in the simulator.

**Symptom.** The only worker between the ends of a cut link had the `loss_effect` `none`, but its loss stops the pool.

**Cause.** `survives_loss` and `_set_loss_effects` counted only memory and copies.

**Fix.** A leader reports the nodes without which every plan crosses a cut link. With one pipeline, their loss is an outage.

**Test.** `test_loss_of_the_worker_between_the_ends_of_a_cut_link_is_an_outage`.
