# A stop or a crash lost up to 10 s of usage

**Found.** The upgrade check, and then an independent tester (a model) of request histories. The check had been weakened instead.

**Cause.** Usage was saved every 10 s, and the last save needs a majority, which coordinators that stop together do not have. A resume assumed that the tokens of a checkpoint were counted.

**Fix.** An answer's last token waits for its save, for at most 1 s. Unsaved totals go to a file in the data directory, which the next start saves. Restored tokens are counted too. All of these are idempotent, because a save adds only what exceeds the request's stored counts.

**Rejected.** Delaying etcd's stop does not help the last of three coordinators that stop in turn. A commit before each token would put the store into every token gap.

**Cost.** A read and a commit at the end of each answer, and up to four small file writes a second.

**Remaining.** A killed coordinator loses the last 0.25 s of a stream that nobody resumes, or its last save interval if it does not return before the request expires.

**Tests.** `tests/gateway/test_usage_durability.py` and `test_usage.py`. `tests.promises.upgrade` again stops all nodes at once, and refuses an excess.
