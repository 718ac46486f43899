# A store on a full or read-only disk could not be backed up

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `backup` to a healthy disk failed, whether the coordinator ran or not.

**Cause.** The snapshot went into the data directory, and a stopped store was opened for writing.

**Fix.** If the coordinator makes no snapshot, the command copies the database and then its WAL, and
repeats that if the WAL's header has changed. It opens only the copy.

The choice of the directory first trusted `os.access`, which stays true after ext4 has gone read-only on an
error. It now tries a write (`test_backup_needs_no_write_to_a_disk_that_only_seems_writable`).

**Cost and limits.** The target then needs room for two copies, and a kill can leave one there. A
pool on etcd needs one coordinator with a usable disk.

**Test.** `test_store_on_a_failed_disk_is_backed_up` in tests/coordinator/test_disk_failures.py.
