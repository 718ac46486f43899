# One coordinator without the store blocked `change-model`

Found by an independent tester (a model) of the operator's tools.

**How it showed.** With one of three coordinators cut off from etcd but not from the workers, the other two answered
"Workers cannot run the model" for as long as the cut lasted.

**Cause.** A worker kept its model while any coordinator served it, so that a stale one could not make it alternate.
It could not tell which coordinator was the stale one.

**Fix.** A lease now proves that a coordinator has the pool's model (tokens-of-another-model.md), and `Welcome`
says whether the sender has one. A worker changes its model for such a coordinator, and for no other. It carries the
new digest over its internal restart; otherwise the stale coordinator's `Welcome` could arrive first again.

The same tester suspected that workers forget a coordinator that is down during the change. They did: they saved only
the addresses of coordinators with a lease. They now get those of all enrolled ones.

**Cost.** Workers keep dialling an enrolled coordinator that is down, until it is revoked.

**Tests.** `test_coordinator_with_the_previous_model_neither_blocks_nor_joins_the_pool` and
`test_worker_keeps_the_address_of_a_coordinator_that_misses_a_model_change` in `tests/coordinator/test_model_fence.py`.
