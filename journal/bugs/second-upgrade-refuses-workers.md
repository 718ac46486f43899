# After a return to 0.3.0, the next upgrade can refuse all workers (open)

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A pool was upgraded, restored with 0.4.0, taken back to 0.3.0 with that release's backup, and upgraded again. The coordinator
then refused every worker with "a restore has replaced this coordinator's state". Without the restore in 0.4.0, each step serves.

**Cause.** A restore of 0.3.0 records no restore id, and its workers leave `signed-peer-list.v1.json` alone. The pool therefore looks like
the original one that the restore of 0.4.0 replaced.

**Why it is open.** No fix was tried. The coordinator has a new certificate id, but a backup of 0.3.0 lacks the original's, so no worker
knows which id was replaced. Accepting every pool without a restore id would let a replaced coordinator lead again.

**Remedy.** Delete that file on each worker when you go back, or back up and restore the pool, as the log says.

**Test.** The expected failure `test_pool_that_an_earlier_release_restored_leads_the_workers_of_a_later_restore` in
tests/coordinator/test_disk_rollback.py.
