# After a restore, the workers also obeyed the previous coordinator

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** The only coordinator died, was restored elsewhere, and booted again. Both led the workers and
took epochs from each other without end. The old one served a key that was revoked after the restore.

**Cause.** Nothing ordered the two states.

**First fix.** The policy lists the restores that led to it, and so does the signed list that workers keep. A
coordinator whose own list is a proper prefix of a worker's refused that worker's registration. Times were rejected as the
order, since clocks jump. Another tester (a model) broke that in three ways:

- A trial restore beside the running pool marked every worker. The pool refused each one for good at its next
  reconnection, which 0.3.0 did not.
- A replaced coordinator with another model switched the workers to it before they registered. They alternated between
  the two models, and the restored pool answered only 503.
- Two restores of one backup had no order, so both led the workers.

**Fix.** A worker shows its list before the `Welcome`, and to all its coordinators after each change. It also says whether
it is registered with a coordinator of another restore that has a lease; the restored pool then refuses it, and for 5 s
every other worker that it has not had. A pool that takes a worker adds the restores in that worker's list to those that it
has replaced. A coordinator that has seen such proof no longer counts as running, so workers that missed the restore leave it.

A third tester (a model) restarted the only worker during a trial restore. The worker answered both coordinators before it was
registered with either, and no other worker showed the running pool, so the trial took it for good. A coordinator now
asks a worker of another pool again after 2 s, and the worker counts a pool from its `Welcome`, since a model can take longer to start.

**Cost and limits.** One more round trip when a worker connects, and 2 s more at its first connection to a restored pool.
[A trial restore can still take the workers](trial-restore-takes-workers.md). The old coordinator still answers requests that need no worker.

**Test.** `test_replaced_coordinator_refuses_the_workers_of_a_restore`, `test_restore_takes_no_worker_until_the_running_pool_stops`,
`test_restore_takes_no_worker_that_starts_while_the_pool_runs`, `test_connected_worker_leaves_a_coordinator_that_a_restore_replaces`,
`test_replaced_restore_of_the_same_backup_cannot_change_the_workers_model` and `tests/coordinator/test_restore_fence.py`.
