# A user's disk quota did not release the store's reserve

**Found by.** A review of the code (by a model).

**Symptom.** From reading: at an account's quota every write failed, deletions too.

**Cause.** SQLite reports `EDQUOT` as `SQLITE_IOERR_WRITE`, and the disk still shows free space.

**Fix.** That code releases the reserve too. The reserve returns only once twice its size can be written.

**Cost.** A failing disk also releases the reserve.

**Test.** `test_exceeded_user_quota_releases_the_reserve`, with an injected error. No real quota was tried.
