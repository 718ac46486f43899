# A restored pool was refused as an older copy

**Found by.** An independent tester (a model) of the fix in [absent-disk-exposes-older-pool.md](absent-disk-exposes-older-pool.md).

**Symptom.** After the loss of its data disk, a coordinator exited with "this copy is older" if another account had restored the backup, as with
`sudo`, or if the restored directory was moved into place. It also refused a current copy of the disk if another account had made the last start.

**Cause.** The records inside and outside the data directory held a random id, which had to be equal. Only a command of the same account, with the
same path, updated the outer one.

**Fix.** The records hold a time, and only an earlier one is refused. A restore always writes the inner record. Each time exceeds those that the
command has read, so a clock that was set back cannot make a directory older than its own earlier copy.

**Rejected.** Accepting every restored directory that has not started: an operator can restore before mounting the disk, and then again on the disk.

**Limits.** A restore by another account is still refused if the clock is behind the last start. The error names the record to delete.

**Test.** `test_pool_that_another_account_restored_starts_without_the_disk` and `test_only_a_copy_from_before_the_last_start_is_refused` in
tests/coordinator/test_disk_failures.py.
