# A recovery took a replaced machine for its successor, and lost writes

**Found by** an independent tester (a model) of the store, from another tester's untried lead.

**Symptom.** Two machines were replaced under their names. The new ones revoked a key while the third
coordinator was off. After a power loss the old machines booted first, the pool recovered with them, and the
revoked key worked again.

**Cause.** A recovery waits for one report for each name. Any certificate of a name counted, because a
coordinator may have missed a replacement.

**Fix.** `etcd-member.json` lists the certificates whose names others have taken. A recovery ignores such a
coordinator, unless it has its successor's address: an old disk there means that the successor is gone. It can
still take its name back by joining a running cluster.

**Cost and limits.** If the successor is gone for good and no quorum exists, the others need
`--lost-coordinator`. A coordinator that has never seen the successor cannot know of it.

**Test.** `test_recovery_takes_no_replaced_coordinator_for_its_successor`.
