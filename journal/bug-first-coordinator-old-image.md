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

**Still open.** Until any coordinator or worker reaches it, it answers requests that need no worker,
such as key changes. Its disk and its input then equal those of a real pool of one whose workers are
off, which must serve those requests.

**Cost.** A SQLite coordinator listens for 1 s at each restart.

**Tests.** `tests/coordinator/test_disk_rollback.py`.
