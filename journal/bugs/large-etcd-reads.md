# Large requests made backups and resumes on etcd fail

**Found by.** Two independent testers (models), of the operator's tools and of coordinator failures.

**Symptom.** A backup of 200 MB failed and took 4 GB. 130 resumes of 2.5 MB took 22 s, with 204
answers of 503.

**Cause.** One request read up to 256 values of any size, and was sent again every 0.25 s.

**Fix.** A copy lists the keys, reads four at a time, and continues with the differences after a
compaction. Concurrent reads are batched by the sizes of recent values. A member with an unanswered
read gets no second one for 2 s.

**Cost and limits.** The backup now takes 0.3 GB, and the resumes 6.7 s without a 503. Backups ran
at 15 to 25 MB/s. Sizes are estimates, so large values after many small ones of the same kind can
still fill one batch.

**Test.** `test_reads_of_large_values_are_split_and_not_repeated` and
`test_copy_is_consistent_across_a_compaction` in tests/store/test_size_limits.py.
