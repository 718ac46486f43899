# One missing layer file blocked a drain that needs an exchange

**Found by:** An independent tester (a model) of the planner's fixes, on real processes.

**Symptom.** With one of ten layer files deleted on the coordinator, the worker was still `draining` after 110 s. `status` showed
`weights_missing`, but not `drain_blocked`. The streams continued.

**Cause.** An exchange needed one flag for all layers, which ignored the workers' disks.

**Fix.** The planner gets the missing layers, and exchanges if each is on a worker's disk. The leader pins one such file by a holding
without weights or cache. If no disk has it, `drain_blocked` names that cause.

**Mistake.** An exchange around a cut link then gave a layer to a worker that could not reach its only file. That is now a violation.

**Tests.** `test_exchange_uses_the_weights_on_the_workers_disks`, `test_no_exchange_releases_weights_that_have_no_other_source` and
`test_exchange_keeps_the_only_file_of_a_layer`.
