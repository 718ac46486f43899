# One missing history.json kept the pool down

**Found by** an independent tester (a model) of the fixes to etcd's recovery.

**Symptom.** After a restart of all, one coordinator without `etcd/history.json` became the source.
The two others stayed out, and the pool never served.

**Cause.** Without the file, the origin is the log's cluster id, which each recovery changes. Logs
with different origins never counted as contained.

**Fix.** Cluster tokens are random, so a common cluster relates two histories whatever their origins.

**Cost.** None.

**Test.** `test_source_without_its_history_file_is_joined_by_the_others`.
