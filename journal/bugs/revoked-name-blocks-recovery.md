# A once revoked coordinator with an empty disk blocked a recovery

**Found by.** An independent tester (a model) of the operator's tools, whose run stalled on it.

**Symptom.** After a power loss, the recovery waited for a coordinator that had lost its disk. Its name
had been revoked and enrolled again. The token in `access.json` was refused for it, and `token create`
needs a quorum. Without `--name`, it got a new name, so the recovery still waited.

**Cause.** `access.json` had the oldest token, which predates the revocation. The lookup of a name by
its address skipped every name that was ever revoked.

**Fix.** `access.json` has a renewal of the oldest token that enrolls all current coordinators' names.
The lookup skips a name only if the presented token cannot enroll it.

Accepting the earlier token for a name that is enrolled again was rejected: only a later token may
enroll a revoked name.

**Limits.** If all later tokens are revoked too, the recovery needs `--lost-coordinator`.

**Test.** `test_once_revoked_name_rejoins_a_recovery_with_an_empty_disk` in
tests/coordinator/test_access_files.py.
