# A restored pool refuses a worker that enrolled again after the backup (open)

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A name is revoked, a backup is taken, and the worker enrolls with a later token. After the restore it is refused,
and must enroll once more.

**Cause.** A revoked name is valid only with a token that the policy lists after the revocation. The backup lacks that token.

**Why it is open.** Accepting an unknown token would readmit revoked machines. A worker that was revoked after an earlier
restore, or after a recovery that lost writes, has an unknown token too. Token ids are random and revocations have no date, so
a backup cannot tell the two cases apart.

**Test.** The expected failure `test_worker_that_enrolled_again_after_the_backup_stays`.
