# On an existing etcd, one upgraded coordinator crashed the others

**Found by.** An independent tester (a model) of the operator's tools, who upgraded one coordinator at a time, against the changelog's steps.

**Symptom.** The coordinators of 0.3.0 exited at each start with "security/policy is corrupt", until they were upgraded too. Nothing was
lost. With managed etcd, the upgraded one stays out and the others serve.

**Cause.** Its first writes gave values a checksum, which earlier releases cannot read.

**Fix.** At its start, a coordinator waits while the policy and a coordinator's lease entry both lack a checksum. The condition on the policy
keeps a forgotten coordinator of 0.3.0, which restarts without end, from blocking a converted pool.

A second tester crashed 0.3.0 again in two ways: an outage of etcd ended the wait, and `layerpool token create` wrote through the waiting
coordinator. Once it has seen such a lease, the coordinator now also waits for etcd, and its port opens only after the wait.

**Cost.** One more read at each start. After a kill of 0.3.0, the start waits for that lease, at most about 4 s. A coordinator that starts while
etcd is unreachable skips the check, because it must answer 503 meanwhile.

**Test.** `test_existing_etcd_is_not_converted_while_an_earlier_release_runs` in tests/coordinator/test_store_procedures.py.
The start during an outage has the expected failure `test_start_during_an_etcd_outage_converts_nothing_beside_an_earlier_release`.
