# An old disk ignored coordinators that had enrolled again

**Found by** an independent tester (a model) of the fixes to etcd's recovery.

**Symptom.** Two coordinators were revoked, and joined again under their names. The first one, on
an image from between those steps, served alone and accepted a revoked API key, although both of
them and a worker reached it.

**Cause.** A revoked name is valid only with a token that the policy lists after the revocation. The
old policy lacked that token, so the reports and the signed peer list were ignored.

**Fix.** Reports and signed peer lists carry the sender's revocation list. It replaces the receiver's
if it has every token and revocation of that one. The enrollment port uses the same list. Accepting
every unknown token was rejected: a node that enrolled after a restored backup must stay revocable.

**Limit.** If the image creates a join token or revokes a node before any node reaches it, neither
list may contain the other, and those names stay ignored. This comes from reading the code.

**Cost.** The file that workers keep grows by the token ids and the revoked names.

**Tests.** `test_image_stops_although_it_revokes_the_name_that_joined`,
`test_recovery_includes_a_coordinator_that_an_old_policy_revokes`.
