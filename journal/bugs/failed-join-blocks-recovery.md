# A failed join blocked every later recovery

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A coordinator whose etcd ports were blocked could not be revoked, and the next restart
waited for it.

**Cause.** Its first poll put it into the peer list, but it never reached the policy.

**Fix.** A coordinator enters the peer list only once its learner has caught up. `revoke-node` also
accepts every name in that list, which covers the lists that earlier releases wrote.

**Cost.** One more request in each join.

**Test.** `test_failed_join_blocks_no_restart_and_can_be_revoked`.
