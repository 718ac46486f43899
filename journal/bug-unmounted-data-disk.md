# A coordinator's service created a new pool when its disk was not mounted

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** It served with a new authority, and the pool's API key got a 401.

**Cause.** An empty mount point looks like a first start, and the unit did not depend on the mount.

**Fix.** The systemd unit has `RequiresMountsFor=` with the data directory.

Definitions that release 0.3.0 printed have neither that line nor `--require-pool`. So a coordinator
also refuses a directory without a pool that is on an unmounted file system of `/etc/fstab`. A record
of used directories in the account's home was rejected: it would refuse a directory that was deleted
on purpose.

**Cost and limits.** An earlier definition must still be printed again if its disk is not in
`/etc/fstab`: there, a missing disk and a first start look the same. It was not run under systemd.

**Test.** `test_service_waits_for_its_data_disk` and
`test_no_pool_is_created_on_the_mount_point_of_an_absent_disk` in tests/coordinator/test_disk_failures.py. The open case is
the expected failure `test_earlier_service_creates_no_pool_without_a_disk_that_fstab_lacks`.
