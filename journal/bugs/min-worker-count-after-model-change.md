# One drained worker stopped a pool after `change-model`

A lead from a model's review, reproduced by the test below.

**How it showed.** A local pool with a drained worker never served its new model.

**Cause.** A model change deletes all pipelines, so `min_worker_count` applied again.

**Fix.** It applies only to a pool that has never had a pipeline. A new model's first plan may therefore lack a worker
that reconnects late.

**Tests.** `test_drained_worker_does_not_delay_the_first_plan_of_a_new_model` in
`tests/coordinator/test_operator_commands.py`.
