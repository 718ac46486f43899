# Uploads filled all disks of managed etcd (SP1)

**Found by.** Three testers (models), on real processes.

**Symptom.** No upload got 507. etcd exited, deletions got 503, and the pool could not restart.

**Cause.** The quota was 8 GiB on any disk, and a recovery needs a second copy of the data.

**Fix.** The quota follows the coordinators' disks, and members that lack space replace their copies in turn ([store-space.md](../store-space.md)).

**Cost.** A disk below about 9 GB lowers the quota. A start on full disks needs three coordinators.

**Test.** `test_uploads_leave_the_smallest_disk_space_for_a_restart` and `test_etcd_that_has_filled_all_disks_restarts_with_all_writes`.
