# A running coordinator ignored the policy after the store had lost writes

**Found by** an independent tester (a model) of the operator's tools, by reading.

**Symptom.** After a recovery from a disk that lacked writes, new revocations had no effect on it until
the store's revision had caught up.

**Cause.** The cache dropped any policy with a lower revision, to order concurrent reads.

**Fix.** A read is dropped only if the cache has changed since it began.

**Test.** `test_policy_follows_a_store_whose_revision_has_gone_back`.
