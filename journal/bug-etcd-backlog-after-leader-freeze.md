# The store stayed down for 50 s after a frozen etcd leader returned (open)

**Found.** By an independent tester (a model) of [the fix for a lagging member](bug-etcd-member-never-catches-up.md). Three coordinators ran under the promise
check's load, with `--concurrency 12 --burst-size 120 --max-waiting-requests 64` and links of 50 MB/s. The one with the etcd leader was frozen for 22 s, and another
was killed as it returned. In 4 of 9 trials the remaining majority was not ready for 17, 50, 50 and 58 s; the other 5 took 1 to 3 s. With a frozen follower, all 6 trials
took under 3 s. The store always returned without an operator.

**Cause.** In both outages that were sampled, the new etcd leader sent at the link's full rate throughout, about 2.4 GB in all. It normally sends 1 MB/s. Probably it has
the returning member in Raft's probing state, and answers each of the heartbeat responses from the freeze with the same large append. That was not captured on the wire,
but the returning member logged a send queue that was full of heartbeat responses in the second of two runs.
The quorum needs this member, so it is not replaced.

**Fix.** None was attempted. Closing the peer connections of a member that was frozen might discard the duplicates.

**Test.** None. It is a race that needs a limited link.
