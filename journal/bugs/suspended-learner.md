# An etcd process that was suspended during a rejoin stayed

**Found by** an independent tester (a model) of coordinator failover.

**Symptom.** The coordinator never became healthy again.

**Cause.** Only the loop for a voting member checked for a suspension, and no start had a timeout.

**Fix.** Every wait for a starting process checks for an exit and a suspension, and has a timeout of
30 s. The timeout doubles each time, so a large store still starts.

**Cost.** A start that needs more than the timeout is repeated.

**Test.** `test_suspended_learner_is_replaced`.
