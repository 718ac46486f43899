# A write recreated a data directory that was moved away

**Found by.** An independent tester (a model) of the operator's tools, by reading. A test then confirmed it.

**Symptom.** After a write such as that of a certificate, the old path was an almost empty directory.
The log's remedy, to move the directory back, then put it inside that one.

**Cause.** `write_private_file` created missing parents.

**Fix.** It raises an error instead. A first start and an enrollment create the directory. So do a
worker's state files, since a worker continues on an emptied disk.

**Test.** `test_failed_write_does_not_recreate_a_moved_data_directory` in
tests/coordinator/test_disk_failures.py.
