# A member deleted its etcd data for a copy that a restart undid

**Found by** an independent tester (a model) of full disks, before the deletion was released.

**Symptom.** One coordinator of three lagged, and the other two had 100 MB free. After a restart, a power loss during the recovery and the loss of
one disk, an acknowledged API key and its files were gone (2 of 2 runs).

**Cause.** The lagging member recovered from a download, and kept its old log until the first join. Its report already had the new history, so
`is_copy_redundant` counted it, and a full member deleted its data before that join. The power loss restored the old log, which left one copy.

**Fix.** A recovery from a download commits as soon as etcd has started on it, before the member reports a quorum. So every reported history
has its writes in the log that a restart keeps. A recovery from the member's own log still commits at the first join, since its previous log has them.

**Cost.** The executor's old log is replaced a few seconds earlier. A download that etcd rejects still replaces nothing.

**Test.** `test_downloaded_log_is_durable_before_a_member_joins`.
