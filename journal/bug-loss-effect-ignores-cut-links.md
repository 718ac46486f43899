# Open: `loss_effect` ignores cut links

**Found by** an independent tester (a model) of the fixes for cut links, in the simulator.

**Symptom.** The only worker between the ends of a cut link has the `loss_effect` `none`, but its loss stops the pool.

**Cause.** `survives_loss` and `_set_loss_effects` count only memory and copies. No fix has been attempted.

**Test.** The expected failure `test_loss_of_the_worker_between_the_ends_of_a_cut_link_is_an_outage` in
`tests/simulation/test_cut_links.py`.
