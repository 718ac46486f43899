# A backup of a busy etcd pool did not finish

**Found by.** An independent tester (a model) of the store.

**Symptom.** With 6,720 stored choices, a backup took 22.6 s when idle, and was unfinished after 60 s
under saturating load. Release 0.3.0 took 3.7 s and 8.8 s.

**Cause.** The fix for large requests read four keys in each request, whatever their size.

**Fix.** A batch grows to 32 keys while the values are small. One that fails is repeated with four.

**Cost and limits.** The same backups take 10.8 s and 26.8 s, so still three times as long as in
0.3.0. The first large values after many small ones can fill one batch.

A coordinator also finished the copy of a command that was killed. It now cancels the copy when the
command's connection closes (`test_killed_backup_command_ends_the_copy`).

**Test.** `test_copy_batches_small_values_and_splits_a_failed_batch` in
tests/store/test_size_limits.py.
