# A failed write of policy.json was never repeated

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** After a short disk error during a revocation, a restart without the store accepted the
worker.

**Cause.** The cache counted a failed write as saved. So did the writer of access.json, which lost
the first keys.

**Fix.** Both repeat the write until it succeeds, also without the store.

**Cost and limits.** None.

**Test.** The two `test_failed_write` tests in tests/coordinator/test_access_files.py.
