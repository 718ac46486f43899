# An interrupted join created an admin key

**Found by.** An independent tester (a model) of the store.

**Symptom.** A joining coordinator could not load the pool's model. Its restart added the keys
`default (2)` and `admin (2)`.

**Cause.** `is_joining` was cleared before access.json existed, so the next start took the file for
deleted.

**Fix.** It is cleared after access.json is written.

**Cost and limits.** None.

**Test.** `test_interrupted_join_creates_no_keys` in tests/coordinator/test_access_files.py.
