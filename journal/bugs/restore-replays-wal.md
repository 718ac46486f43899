# `restore` replayed an old WAL

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** In a directory that had lost only coordinator.json, a key from after the backup was
valid.

**Cause.** The command checked for coordinator.json alone, and replaced store.sqlite beside its WAL.

**Fix.** It refuses a directory with a store, a WAL, policy.json or access.json. It stages the store
under another name, so that it can run again after a kill, and so that a start recognizes an
unfinished restore.

**Cost and limits.** Such a directory must now be moved away.

**Test.** `test_restore_refuses_files_of_another_store` in
tests/coordinator/test_store_procedures.py, and `test_restore_survives_kills` in
tests/coordinator/test_interrupted_procedures.py.

**Later.** Another tester restored beside an old `etcd-member.json`. Its peers were signed into the workers' lists, and
stopped the pool after a move to `--replicated`. A restore and a first start now refuse that file too
(`test_restore_refuses_files_of_another_store`).
