# A source whose disk filled during a recovery kept the pool down

**Found by** an independent tester (a model) of the fixes to etcd's recovery.

**Symptom.** The source's disk filled after its etcd had started. It refused every enrollment, and
two intact coordinators never served.

**Cause.** etcd kept running on its preallocated log, so no other source was selected.

**Fix.** A source that cannot commit its recovery stops, which counts as a failed start. That alone
did not help: the others counted their failed joins too, so the same source won again. Failed joins
no longer count.

**Cost.** None.

**Test.** `test_source_that_cannot_commit_yields_to_an_equal_log`.
