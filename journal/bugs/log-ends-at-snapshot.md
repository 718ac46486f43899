# A log's end was understated after a new file had begun

**Found by** an independent tester (a model) of the operator's tools, by reading. It was shown on a
constructed file, not on a running etcd.

**Symptom.** If the last log file had a snapshot's record but no entry, the log seemed to end at that
snapshot. A recovery could then select an older log, or discard the later entries.

**Cause.** etcd records snapshots of earlier entries, and the reader stopped at the first file with any position.

**Fix.** It reads back to the last file with an entry, and takes the greatest position.

**Test.** `test_log_ends_in_the_previous_file_if_the_last_has_only_a_snapshot`.
