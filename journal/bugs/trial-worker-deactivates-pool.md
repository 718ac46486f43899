# A desktop of a trial restore let a trial take a running pool's workers (partly open)

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A spare desktop served a trial restore, and was later pointed at the real pool, which refused it. The next trial then took all
workers of that running pool, which refused them from then on.

**Cause.** A coordinator that sees a restored pool's worker gives up its other workers, so that a replaced machine which returns keeps none.
It did so by reporting itself as inactive to every restore, for the life of its process.

**Fix.** `RestoreStatus.successor_ids` lists the restores that workers have shown, and only those may take the coordinator's workers.

**Rejected.** Giving up no worker at all: a replaced coordinator would keep the desktops that were off during the restore, and serve revoked
keys with them. A timeout: the same would happen whenever the restored pool's workers are off.

**Open.** If a trial with a worker of its own is connected to the pool's network, that same trial still takes the pool's workers. All nodes
see the same events as when a replaced coordinator returns. A backup and a restore get the workers back.

**Tests.** In tests/coordinator/test_disk_rollback.py: `test_worker_of_an_earlier_trial_lets_no_later_one_take_workers`, and
`test_replaced_coordinator_gives_up_a_worker_that_missed_the_restore` for the behavior that must stay. The open case is the expected failure
`test_trial_with_a_worker_of_its_own_takes_no_other`.
