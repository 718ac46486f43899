# A running coordinator with a failed disk blocked every recovery

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** No log named it, and `--lost-coordinator` had no effect.

**Cause.** It answered each poll, so it was not missing, but it never reported its log.

**Fix.** After 10 s in that state the others name it, and the option leaves it out. They do not
proceed by themselves: a read error may be temporary, and the disk may hold the last copy of a write.

**Cost.** None.

**Test.** `test_coordinator_with_unreadable_disk_is_named_and_can_be_left_out`.

## The newest log on a full disk

**Symptom.** If the coordinator that could not start etcd had the only newest log, the pool waited for
space, and `--lost-coordinator` would have lost the writes in that log.

**Cause.** A log was recovered only on its own disk.

**Fix.** Once the source has passed the comparison of databases and failed to start, the same reports
select another member, the one with the fewest failures. It downloads the source's files
(`coordinator/etcd/log_transfer.py`), inspects them, and runs the recovery on them.

The first version made the download the member's own log, and left the recovery to the rule for equal
logs. That was wrong: if etcd then rejected the data, each member in turn had replaced an intact log by
it. The member's own log now stays until the recovery is committed.

**Cost and limits.** One more transfer of the store. A member with an empty disk does not take over.
With two coordinators there is still no majority until both have space.

**Test.** `test_newest_log_on_a_full_disk_is_recovered_by_the_others`,
`test_copied_log_that_etcd_rejects_replaces_no_other_log`.
