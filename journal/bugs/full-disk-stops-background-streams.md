# A full disk stopped all background streams of a busy pool

**Found by.** An independent tester (a model) of recent fixes, on real processes.

**Symptom.** With the only coordinator's ext4 disk full, all of 300 background streams fell silent. 30 streams
continued, and so did 300 with 0.3.0.

**Cause.** Each sent count was the name of an empty file. About 80 names fill a directory's block, and then even a
rename needs another one. The test used tmpfs, whose directories take no blocks.

**Fix.** The counts are lines of one file that is allocated at the start and overwritten in place.

**Cost.** 512 KiB in the data directory. A copy-on-write file system may still refuse the write; streams then wait.

**Test.** `test_counts_of_many_responses_need_no_free_space` in `tests/gateway/test_full_disk.py`.
