# One missing layer file blocks a drain that needs an exchange (open)

**Found by:** An independent tester (a model) of the planner's fixes, on real processes.

**Symptom.** With one of ten layer files deleted on the coordinator, the worker was still `draining` after 110 s. `status` showed
`weights_missing`, but not `drain_blocked`. The streams continued.

**Cause.** An exchange needs `has_weight_source`, which is one flag for all layers and ignores the workers' disks.

**Not tried.** The exchange could require a source only for the layers that it releases. A worker may evict a file from its disk, so
those files would have to be pinned.

**Tests.** `test_exchange_uses_the_weights_on_the_workers_disks` is an expected failure.
