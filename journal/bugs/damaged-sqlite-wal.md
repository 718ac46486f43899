# A damaged SQLite WAL silently lost the latest writes

**Found by.** A review (by a model) of the store's checksums. An independent tester (a model) showed
it on real processes.

**Symptom.** After a crash and a flipped bit in store.sqlite-wal, the coordinator started without
that commit and all later ones. A revoked key worked again, and `backup` succeeded.

**Cause.** SQLite takes the first invalid frame for an interrupted write.

**Fix.** After each transaction, and before its acknowledgement, the store flushes its revision to
store.sqlite-revision. A start or a backup refuses a store below that revision. Parsing the WAL was
rejected: it cannot detect a damaged last commit, or a truncated or missing file.

**Cost and limits.** One more fsync: the median commit took 0.87 ms instead of 0.69 ms. The damaged
commits have no second copy, so the operator restores a backup or accepts their loss. The loss of
both files is not detected.

**Test.** tests/store/test_sqlite_damage.py, and `test_damaged_wal_loses_no_write_silently` in
tests/coordinator/test_store_procedures.py.
