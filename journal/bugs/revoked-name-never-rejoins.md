# A revoked name could not join a large store

**Found by** an independent tester (a model) of the fixes to etcd's recovery.

**Symptom.** With 150 MB in the store, a coordinator that joined under a revoked name with a later
token logged "the learner was removed" at every attempt.

**Cause.** A coordinator is enrolled only after its learner has caught up. Until then the peer list
has the revoked certificate under its name, so the members removed the learner. A small store won
that race.

**Fix.** The members remove a learner only if no valid coordinator reports from its address.

**Cost.** A revoked coordinator's learner stays for 3 s longer.

**Test.** `test_learner_with_a_revoked_name_is_not_removed`.
