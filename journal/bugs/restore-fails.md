# A restore failed under a once revoked name, and on the pool's own etcd

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** The coordinator exited as revoked, or told the operator to delete one state without
saying how.

**Cause.** A restored coordinator's certificate named no later token. The move compared only the
policies, so with equal ones it would also have deleted the restored store.

**Fix.** The certificate takes the latest token's id, which running workers know; without a later
token, a revoked one is added. The move compares all entries. If they differ it keeps both, and
names the prefix to delete.

That manual step is now needed only if the cluster's state is unreadable, or if the SQLite store is
an old disk image. A restore marks its store with a random id. At its first start, if the cluster lacks
that id and no coordinator has a lease there, the coordinator saves the cluster's state as a verified
backup and replaces it. A constant mark was rejected: an image of a once restored disk has it too.

A second independent tester (a model) then overwrote a running pool: its only coordinator was cut off from
etcd for 8 s, so it had no lease, and a revoked key worked again. The restored coordinator now also calls each
coordinator in the cluster's policy. One that is frozen or restarting still looks stopped; the saved backup
has its state.

**Cost and limits.** A restore into the same existing cluster first copies that state. Workers that saw the name revoked, and know no later token of
the backup, need a restart.

**Test.** `test_backup_restores_under_a_name_that_it_has_revoked`,
`test_restore_into_own_etcd_replaces_only_a_stopped_pool`,
`test_restore_replaces_no_pool_whose_coordinator_runs_without_a_lease` and
`test_old_sqlite_store_and_etcd_are_kept_until_one_is_deleted` in
tests/coordinator/test_store_procedures.py.
