# A coordinator's service created a new pool when its disk was not mounted

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** It served with a new authority, and the pool's API key got a 401.

**Cause.** An empty mount point looks like a first start, and the unit did not depend on the mount.

**Fix.** The systemd unit has `RequiresMountsFor=` with the data directory.

Definitions that release 0.3.0 printed have neither that line nor `--require-pool`. So a coordinator
also refuses a directory without a pool that is on an unmounted file system of `/etc/fstab`.

For other disks, a service records each directory in which it has had a pool, in the account's state
directory, and creates no pool there again. The record was first rejected, because it would refuse a
directory that was deleted on purpose; so it binds only services. A service is systemd's main process,
or an interpreter with `-P`, which every printed definition passes.

A developer (a model) found the same mistake in a running coordinator. A change of its address reopens
the data directory, and created a pool if the disk had gone meanwhile. It now exits.

A later independent tester (a model) copied a pool to a new disk and mounted that on the same path. Without the disk, the
coordinator served the hidden original, with a revoked key: `/etc/fstab` was checked only for a directory without a pool.
Each start now checks it, and so do `backup`, `restore` and the other commands on a data directory. An obsolete entry in
`/etc/fstab` above a working pool must be removed. For a disk without an entry, see
[absent-disk-exposes-older-pool.md](absent-disk-exposes-older-pool.md).

**Cost and limits.** To replace a service's pool, the operator deletes the record or starts once in a
terminal. A service that has never run this release with its disk has no record. Its files, options and
environment then equal those of a first start, which 0.3.0 allows under a service. It was not run under
a service manager.

**Test.** `test_service_waits_for_its_data_disk`,
`test_no_pool_is_created_on_the_mount_point_of_an_absent_disk`,
`test_pool_under_the_mount_point_of_an_absent_disk_is_not_used`,
`test_earlier_service_creates_no_pool_without_a_disk_that_fstab_lacks`,
`test_operator_replaces_the_deleted_pool_of_a_service` and
`test_address_change_creates_no_pool_on_an_empty_mount_point` in tests/coordinator/test_disk_failures.py.
The remaining case is the expected failure `test_earlier_service_creates_no_pool_at_its_first_start_after_an_upgrade`.
