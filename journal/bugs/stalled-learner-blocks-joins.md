# One stalled learner kept two intact coordinators down

**Found by** an independent tester (a model) of the fixes to etcd's recovery.

**Symptom.** In a recovery, the first learner's disk hung, or its machine restarted with a full
disk. The other two coordinators never served. A new coordinator behind a firewall likewise kept a
restarted one out.

**Cause.** etcd allows one learner. The next one waited without a timeout, and a learner was removed
only if its coordinator did not answer.

**Fix.** The waiting coordinator removes the other learner after 15 s, plus 1 s for each 10 MB of the
database. Each removal doubles its timeout, so that two slow learners cannot remove each other forever.

**Cost.** A learner that is slower than that starts again if another one is waiting.

**Test.** `test_stalled_learner_does_not_block_another_join`.
