# `up` refused the model that its pool was changed to

A lead from a model's review, reproduced by the test below.

**How it showed.** After `change-model`, `up --model` with the new model said that the state directory belongs to
another model.

**Cause.** `up` compared with its own copy of the first model, not with the pool's policy.

**Fix.** After a change, `up` serves the policy's model, as a coordinator does. Its origin and `cluster.json` follow at
that start.

**Tests.** `test_up_serves_the_model_that_its_pool_was_changed_to` in `tests/testbed/test_up_model_change.py`.
