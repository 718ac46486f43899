# A lone replicated coordinator on an early etcd lost an acknowledged request

**Found by** an independent tester (a model) of the store, from another tester's untried lead.

**Symptom.** With a slow disk, a power loss right after a request's 200 made its resume a 404. No build of a
supported, affected release was available, so this was shown on 3.4.16 behind a script that reports 3.4.17.

**Cause.** Before 3.4.21 and 3.5.5, an etcd cluster of one member answers a write while it still syncs its log
(etcd issue 14370).

**Fix.** A lone member's client confirms each call by a linearizable read, as it already did during a rejoin.
etcd handles that read only after the previous sync. Raising the minimum version was rejected, since it would
stop pools that follow the documentation.

**Wrong guess.** Changes of API keys were never lost, because a read follows them anyway.

**Cost.** One more local read for each call, while the pool has one replicated coordinator. An existing etcd
cluster of one member is not protected.

**Test.** `test_lone_member_confirms_a_write_by_a_read`.
