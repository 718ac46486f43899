# One coordinator's full disk could block a new one

**Found by** an independent tester (a model) of the fixes to etcd's recovery.

**Symptom.** One of three coordinators had a full disk, and its etcd still ran. A new coordinator
repeated "only 2 coordinators have saved this one in their lists", and never joined.

**Cause.** The enrollment needed a majority and also the coordinator through which the learner was
added. Each attempt selected the same one.

**Fix.** Any majority suffices. Each answer already proves that the recovery is committed.

**Cost.** None.

**Test.** `test_any_majority_enrolls_a_new_coordinator`.
