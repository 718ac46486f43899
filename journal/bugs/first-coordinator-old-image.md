# A first coordinator on an old disk image served alone

**Found by** the design's review, as a documented limit. An independent tester (a model) of failover
showed that an image from before `--replicated` served even while the others reached it.

**Symptom.** It accepted revoked keys, and generated tokens for them.

**Cause.** Nothing on that disk names another coordinator, and a SQLite pool ignored the beacons.

**Fix.** A SQLite coordinator asks the senders of beacons whether they list its certificate id. If
so, it keeps its store under another name and rejoins. Workers keep the pool's peer list and present
it at each registration, so the coordinator learns of the others before it has any worker. The list
is signed, since a worker could otherwise stop a pool. A restore needs no exception, which
etcd-membership.md had feared: it creates a new certificate id. On an existing etcd, the pool's creator
signs the fact of the move instead; its image then exits and asks for `--etcd-endpoints`.

An image that revokes a name, and then created a join token of its own, ignored the evidence for good:
neither list of tokens was a prefix of the other, so the coordinator that had joined under that name
stayed revoked. Such a certificate now counts if the other list has the same revocation and a later token.

**No fix is possible for the rest.** Until any coordinator or worker reaches it, the image answers
requests that need no worker. Take two histories that are equal up to the image:

1. The coordinator loses power, and restarts while its workers are off.
2. It restarts, others join, and keys change. All nodes are then off, and it restarts from the image.

At the last start, the disk, the options and all messages are equal, and the clock can be too. Nothing
that history 2 wrote is reachable, so any rule acts alike in both. In history 1 the pool must survive
the power loss without an operator. That requires each thing that the image does:

| Action | Why history 1 needs it |
| --- | --- |
| Accept a stored key, and answer 401 to another | A client gets 503 `pool_unavailable` with its cause, and stored responses. |
| Change keys and tokens | A leaked key must be revocable while the workers are off. |
| Enroll a worker, and serve with it | All earlier workers may be gone for good. |

Waiting for a worker that the disk knows only moves the outage to history 1, and an image may know none.
A counter outside the disk, such as a TPM's, would separate the histories, but desktops need not have one,
and a virtual machine's is restored with its image. The last row also means that a worker which enrolls
with the image gets exact tokens for a key that was revoked later, until a node of the real pool arrives.
`test_image_that_no_node_reaches_answers_nothing_from_its_store` stays an expected failure.

**Cost.** A SQLite coordinator listens for 1 s at each restart.

**Tests.** `tests/coordinator/test_disk_rollback.py`.
