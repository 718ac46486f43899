# A recovered member acknowledged writes alone

**Found by** an independent tester (a model) of coordinator failover.

**Symptom.** For 6 to 28 s after a restart of all coordinators, one of them acknowledged writes and
moved layers. When its disk was lost then, a revoked key worked again and a new one was gone.

**Cause.** The source of a recovery is etcd's only voter, and so its quorum. A rejoin shrinks the
voters too. Reading the code showed two more faults of this kind: a learner was promoted before its
directory was committed, so a kill discarded entries that it had voted for; and the client accepted
an answer from any cluster at a known address.

**Fix.** `MajorityClient` returns a result only if a majority of the enrolled coordinators holds it.
With at most three, all voting, etcd's quorum implies that. Otherwise a linearizable read at a
majority follows each request. Reads are confirmed too, since a retried revocation that reads its own
unconfirmed write would report success. A learner is enrolled, then committed, then promoted.

| Option | Result |
| --- | --- |
| Compare the number of voters with the majority | Not enough: three voters of five commit on two disks. |
| Check etcd's cluster id | Not enough alone: `--force-new-cluster` keeps the id. A recovery now changes it in the WAL, to a value with the same CRC, so no other record is rewritten. |
| Identify a recovery by a jump in the Raft term | Not built: members with one cluster id adopt each other's terms. |

The first version could change the last byte of the id's varint to zero, after which the next
recovery called the log corrupt. Another test's restart hit that within minutes.

**Cost.** After a restart of all, service waits for the first rejoin. With four or more coordinators,
or while a voter is missing, each store request takes one more round of reads.

**Tests.** `test_source_of_a_recovery_acknowledges_nothing_alone`, `test_majority_client.py`,
`test_interrupted_membership.py`, `test_each_fork_has_a_new_cluster_id_and_valid_checksums`.
