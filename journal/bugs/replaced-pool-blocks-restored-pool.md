# A replaced coordinator that runs again makes a restored pool refuse workers (open)

**Found by.** An independent tester (a model) of the fixes in [trial-restore-takes-workers.md](trial-restore-takes-workers.md) and
[trial-worker-deactivates-pool.md](trial-worker-deactivates-pool.md). Each of them introduced one case.

**Symptom.** In both cases a replaced coordinator runs again, with a worker that was off during the restore. The restored coordinator logs the
remedy: stop the replaced one, and restart this one. No stored data is lost.

1. The restored pool's workers do not reach the replaced coordinator, which runs for over 15 s and is then stopped. The restored pool serves,
   but refuses that worker and every new one until its restart.
2. The restored pool is restored once more while the replaced coordinator runs. The second restore gets no worker, and the replaced
   coordinator answers from its old store.

**Cause.** In case 1, the restored pool sees the same events as a trial with a worker of its own, and a new worker has the same empty restore id as
one of the original pool. In case 2, the replaced coordinator gives up its workers only to a restore that a worker has shown, and no worker can show
the second one, which refuses all of them meanwhile.

**Why the fixes stay.** Without them, a trial takes a running pool's workers for good, which needs a backup and a restore to undo.

**Possible fix, not tried.** For case 2, `RestoreStatus` could carry all restore ids that led to a state, so that a successor's restores count as successors.

**Tests.** The expected failures `test_new_worker_joins_after_a_replaced_pool_has_stopped_again` in tests/coordinator/test_restore_fence.py, and
`test_replaced_coordinator_gives_up_its_worker_to_a_second_restore` in tests/coordinator/test_disk_rollback.py.
