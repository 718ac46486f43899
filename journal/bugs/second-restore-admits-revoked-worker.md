# A second restore admits a revoked desktop again (open)

**Found by.** A new tester (a model) of the latest fixes, in two of two runs on real processes.

**Symptom.** Backup 1; a desktop enrolls with a new token; backup 2. Restore backup 1, revoke the desktop, and restore backup 2. The desktop serves, although a worker that saw the
revocation is connected. With the first token, it is refused.

**Cause.** Backup 1 lacks the new token, so its store records the revocation after the first one. In backup 2, the certificate then looks like an enrollment after the revocation.

**No fix was tried.** It needs the same change as [the opposite case](restore-refuses-worker-that-enrolled-again.md).

**Expected failure.** `test_revocation_in_an_older_backup_outlasts_the_restore_of_a_newer_one` in `tests/coordinator/test_witnessed_revocations.py`.
