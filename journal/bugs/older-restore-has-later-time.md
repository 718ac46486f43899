# An older pool under an absent disk is used if it was restored with a clock that was ahead (open)

**Found by.** An independent tester (a model) of the fix in [restored-pool-refused-as-older-copy.md](restored-pool-refused-as-older-copy.md),
which introduced it.

**Symptom.** A backup was restored while the clock was a day ahead. With the clock corrected, a disk was mounted over that directory, and the pool
was restored onto it. Without that disk, and without an entry in `/etc/fstab`, the coordinator served the first copy, where a later key got 401.

**Cause.** The mount records order copies by their time. A restore on the account's own file system writes only the inner record, so the second
restore does not know the time that it must exceed.

**Why the fix stays.** Before it, a plain `sudo layerpool restore` after the loss of a disk left a pool that did not start. This case needs a
clock error larger than the time between the first restore and the last start on the disk.

**Rejected, not tried.** Keeping the time in an outer record on every restore: it helps only if one account runs both restores, and warns each
account without a home. Refusing a time in the future: that protection ends when the clock reaches it.

**Test.** The expected failure `test_older_pool_that_was_restored_with_a_clock_ahead_is_refused` in tests/coordinator/test_disk_failures.py.
