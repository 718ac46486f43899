# A kill during the move to etcd erased the store

**Found by.** Two independent testers (models), of the operator's tools and of coordinator failures.

**Symptom.** After a kill just as store.sqlite disappeared, no copy of the store was left. After a
restore, the pool then started empty and looked healthy.

**Cause.** SQLite was deleted while the etcd member still counted as new, so the next start deleted
its data. A creator without policy.json wrote a new policy into any empty store.

**Fix.** The move waits until the member votes, compares a digest of every entry, and only then
deletes the file. Only a first start creates a policy, in a staged SQLite file that coordinator.json
commits.

**Cost and limits.** The move reads both stores once more.

**Test.** `test_sqlite_store_is_kept_until_etcd_survives_a_restart` in
tests/coordinator/test_store_procedures.py. tests/coordinator/test_interrupted_procedures.py kills a
first start and a move after each step.

**Attempts.** The kills after each step of the move pass on 0.3.0 too, because the race needs a slow
write. The first test forces that order.
