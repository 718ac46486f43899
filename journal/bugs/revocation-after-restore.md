# A worker that enrolled after the restored backup could not be revoked

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `revoke-node` knew no such node while it was connected, and `token list` omitted it.

**Cause.** A certificate is valid without a record in the store, but a revocation needed one.

**Fix.** Workers that have connected count as known. A restore also marks the store, which then
revokes any valid name, because the machine to revoke may be offline.

**Cost and limits.** In a restored pool, a mistyped name gets a note instead of an error. A pool
that 0.3.0 restored has no mark.

**Test.** `test_workers_that_enrolled_after_the_backup_can_be_revoked` in
tests/coordinator/test_store_procedures.py.
