# A trial restore takes the workers while the pool is down (partly open)

**Found by.** An independent tester (a model) of [the fence of restores](replaced-coordinator-leads-restored-pool.md).

**Symptom.** A restored coordinator ran beside the pool. The pool's only coordinator restarted, the trial took the workers within 10 s, and
the pool refused them from then on. It needed a backup and a restore to get them back.

**Cause.** The restored coordinator took the end of the pool's lease for the operator's decision to replace it.

**Fix.** If workers report the running pool over at least 15 s, before the restored coordinator has led any, it takes none until it is
restarted. A shorter report can be that of a frozen coordinator, which a real restore must replace without an operator.

A second tester gave a trial a worker of its own first, and it took the pool's workers again. A restored coordinator with workers now also
refuses those of a pool that was reported for 15 s without an interruption. Separate reports do not count there, and other workers are accepted,
because this coordinator can be the real pool, to which a replaced one returns briefly.

**Cost.** An operator who starts a real restore over 15 s before stopping the pool, against the manual's order, must restart it. The log says so.
So must one whose replaced pool keeps its own workers for 15 s beside it. If that pool was never restored, new workers wait for the restart too.

**Open.** A trial that starts while the pool is down, or less than 15 s before, sees the same events as a real restore, and so does every
other node. Only an option could tell them apart, and the release's procedure, which has none, must keep working.

**Test.** `test_trial_restore_takes_no_worker_while_the_pool_restarts` in tests/coordinator/test_disk_rollback.py, and
`test_trial_with_a_worker_keeps_refusing_only_those_of_the_running_pool` in tests/coordinator/test_restore_fence.py. The open case is the expected failure
`test_trial_restore_that_starts_during_an_outage_takes_no_worker`.
