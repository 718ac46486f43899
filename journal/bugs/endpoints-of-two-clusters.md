# A write to another existing etcd cluster was acknowledged

**Found by.** An independent tester (a model) of coordinator failures.

**Symptom.** Suspected from the code: if `--etcd-endpoints` named members of two clusters, a
failover lost writes.

**Cause.** The client ignored the cluster id of responses.

**Fix.** It accepts only the cluster that answered first.

**Cost and limits.** The other cluster may still apply such a write. Coordinators need a restart
after their cluster is replaced.

**Test.** `test_write_to_another_etcd_cluster_is_not_acknowledged` in tests/store/test_stores.py,
with simulated endpoints.
