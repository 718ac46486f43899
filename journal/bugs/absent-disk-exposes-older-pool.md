# An absent disk without an fstab entry exposed an older data directory

**Found by.** An independent tester (a model), in [unmounted-data-disk.md](unmounted-data-disk.md), whose fix needed `/etc/fstab`.

**Symptom.** A pool was copied to a disk that was then mounted on its path. Without that disk, the coordinator served the hidden original,
with revoked keys and without the later requests. `backup` copied it too.

**Cause.** The original is a valid data directory, and nothing outside it named the disk.

**Fix.** Each start and each restore writes the directory's mount point and the time into the account's state directory, and into the data directory.
A directory is refused if that mount point is not mounted and its time is earlier. A copy that was made after the last start has that time, so a move off the disk
needs no further step.

**Rejected.** Refusing every older directory: a coordinator must start from an older image of its own disk.
A random id in place of the time caused [restored-pool-refused-as-older-copy.md](restored-pool-refused-as-older-copy.md).

**Limits.** No record helps if the account's state directory is absent with the same disk, or if this release has never started on that disk. Every
reachable file then equals that of an older disk image. A copy that was taken while the coordinator last ran counts as current.

**Test.** `test_older_pool_is_not_used_without_a_disk_that_fstab_lacks` and `test_pool_leaves_its_disk_by_a_copy_or_a_restore` in
tests/coordinator/test_disk_failures.py. The limit is the expected failure `test_older_pool_is_not_used_if_its_record_is_absent_too`.
