# A refused restore replaced the pool at its coordinator's next restart

**Found by.** An independent tester (a model) of the stores, by reading. A test then confirmed it.

**Symptom.** A restored coordinator exited because the pool still ran on the same existing etcd. Its
next start, while the pool's only coordinator was restarting, replaced the state with the backup's.
A service manager retries every 2 s, so that could happen days later.

**Cause.** Each start decided anew, and a restarting coordinator looks stopped.

**Fix.** A refusal creates `restore-refused.v1`, and no start replaces the state while that file exists.

**Cost.** After stopping the named coordinator, the operator also deletes that file.

**Test.** `test_retry_of_a_refused_restore_replaces_no_restarting_pool` in
tests/coordinator/test_store_procedures.py.
