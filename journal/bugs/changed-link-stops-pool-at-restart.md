# Pointing the link of `change-model` elsewhere stopped the pool at the next restart

**Found by.** A new tester (a model) of [the fix of `change-model`](model-change-succeeds-and-stops-the-pool.md). 0.5.0 did not have it.

**Cause.** The policy now keeps the path as typed, since a link's target can differ between machines. No coordinator remembered its own target.

**Fix.** Each one records it in its data directory, by the model's digest, and searches there if the link leads to another model.

**Test.** `test_model_is_found_after_its_link_has_changed` in `tests/coordinator/test_pool_model.py`.
