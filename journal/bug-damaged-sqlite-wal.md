# A damaged SQLite WAL silently loses the latest writes

**Found by.** A review (by a model) of the store's checksums.

**Symptom.** After a crash and a flipped bit in store.sqlite-wal, the coordinator starts without
that commit and all later ones.

**Cause.** SQLite takes the first invalid frame for an interrupted write.

**Fix.** Open, and not attempted. A check would have to parse the WAL for valid commits after an
invalid frame, or record each revision in a second file.

**Cost and limits.** The WAL holds about the last minute of writes, and exists after a stop only if
that was a crash.

**Test.** `test_damaged_wal_loses_no_write_silently` in tests/coordinator/test_store_procedures.py,
an expected failure.
