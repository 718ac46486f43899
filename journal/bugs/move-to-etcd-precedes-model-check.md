# A restore with another model moved to etcd before it was refused

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A backup from before a model change was restored, and started with `--replicated` and the later model. The error said to run
`change-model`, which then failed, because a pool on etcd must be running for it.

**Cause.** The model was checked only after the move to etcd.

**Fix.** It is also checked against the SQLite store before the move.

**Test.** `test_pool_with_another_model_stays_on_sqlite` in tests/coordinator/test_store_procedures.py.
