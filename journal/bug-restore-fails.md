# A restore failed under a once revoked name, and on the pool's own etcd

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** The coordinator exited as revoked, or told the operator to delete one state without
saying how.

**Cause.** A restored coordinator's certificate named no later token. The move compared only the
policies, so with equal ones it would also have deleted the restored store.

**Fix.** The certificate takes the latest token's id, which running workers know; without a later
token, a revoked one is added. The move compares all entries. If they differ it keeps both, and
names the prefix to delete.

**Cost and limits.** A restore into the same existing cluster needs that one manual step: the keys
may belong to a pool that still runs. Workers that saw the name revoked, and know no later token of
the backup, need a restart.

**Test.** `test_backup_restores_under_a_name_that_it_has_revoked` and
`test_restore_into_own_etcd_keeps_both_states_until_one_is_deleted` in
tests/coordinator/test_store_procedures.py.
