# After the remedy for a corrupt policy.json, a recovery waited for a revoked coordinator

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A pool that had shrunk to one coordinator did not start.

**Cause.** Only the deleted file said that a coordinator in the peer list was revoked, and the store needs the
recovery.

**Fix.** `etcd-member.json` has a copy of the revocations, which applies while there is no policy.

**Test.** `test_revocation_outlasts_a_deleted_policy_file`.
