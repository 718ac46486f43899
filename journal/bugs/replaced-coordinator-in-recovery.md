# A recovery took a replaced machine for its successor, and lost writes

**Found by** an independent tester (a model) of the store, from another tester's untried lead.

**Symptom.** Two machines were replaced under their names. The new ones revoked a key while the third
coordinator was off. After a power loss the old machines booted first, the pool recovered with them, and the
revoked key worked again.

**Cause.** A recovery waits for one report for each name. Any certificate of a name counted, because a
coordinator may have missed a replacement.

**First fix.** `etcd-member.json` listed the certificates whose names others had taken. Another tester (a model) lost
writes again in two ways. The list was in no report, so a coordinator that joined later lacked it. And a machine that was
moved by a copy of its data directory has its predecessor's certificate. The old machine could also block a recovery,
because a coordinator with an empty disk took it for the name's holder.

**Fix.** Each name has a count, which grows whenever its holder joins or recovers. Reports carry all counts, and the
entry with the higher count prevails. A recovery ignores a former member with a lower count, unless it has its successor's
address: an old disk there means that the successor is gone. It can still take its name back by joining a running cluster.

The new test then found that of two concurrent joiners, the second did not know the first until its next poll. If it was
stopped before that, it later recovered without that one's log. A joiner now reads the list again before it enrolls.

A third tester (a model) lost writes when the old machine woke from a suspension. A report with a quorum was exempt from
the count, and for a moment that machine reported the quorum from before. The exemption is gone: a member saves its count
before it votes.

**Cost and limits.** If the successor is gone for good and no quorum exists, the others need
`--lost-coordinator`; so they do for a rolled-back disk at a new address. A coordinator that has never seen the successor
cannot know of it.

**Test.** `test_recovery_takes_no_replaced_coordinator_for_its_successor`, `test_recovery_waits_for_the_latest_disk_of_a_name`,
`test_replaced_coordinator_with_an_outdated_quorum_is_no_holder` and `test_joiner_learns_of_a_coordinator_that_enrolled_during_its_wait`.
