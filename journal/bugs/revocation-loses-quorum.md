# Revoking a running coordinator could stop the pool

**Found by** an independent tester (a model) of the fixes to etcd's recovery.

**Symptom.** One of four coordinators was down, and a running one was revoked. The other two lost
their quorum, although they were a majority of the remaining three.

**Cause.** The revoked coordinator could exit before another one had removed its etcd member. That
removal needed its vote.

**Fix.** A revoked coordinator removes its own member before it stops etcd.

**Cost.** Its exit takes up to 3 s longer.

**Test.** `test_revoked_coordinator_removes_its_member_before_it_exits`.
