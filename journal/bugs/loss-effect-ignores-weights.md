# `loss_effect` was `none` for the only holder of some weights

**Found by:** An independent tester (a model) of the desktops, on real processes.

**Symptom.** With the coordinator's layer files deleted, the loss of such a worker stopped the pool.

**Cause.** The effect came from caches and memory alone.

**Fix.** Without a coordinator or an origin that has the weights, the only worker with a layer in memory or on disk has the
effect `outage`.

**Tests.** `test_loss_of_the_only_holder_of_some_weights_is_an_outage`.
