# A mistyped `--etcd-endpoints` locked a SQLite pool out

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** Afterwards the pool neither started without the option nor backed up.

**Cause.** The new kind of store was saved before etcd had answered.

**Fix.** store.sqlite is the pool's state for as long as it exists. A start without the option
returns to it, and `backup` reads it.

**Cost and limits.** An abandoned move can leave keys in the existing cluster.

**Test.** `test_pool_stays_on_sqlite_if_etcd_never_answers` in
tests/coordinator/test_store_procedures.py.
