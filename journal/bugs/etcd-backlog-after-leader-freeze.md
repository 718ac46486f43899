# The store stayed down for 50 s after a frozen etcd leader returned

**Found.** By an independent tester (a model) of [the fix for a lagging member](etcd-member-never-catches-up.md). Three coordinators ran under the promise
check's load, with `--concurrency 12 --burst-size 120 --max-waiting-requests 64` and links of 50 MB/s. The one with the etcd leader was frozen for 22 s, and another
was killed as it returned. In 4 of 9 trials the remaining majority was not ready for 17, 50, 50 and 58 s. The new etcd leader sent about 2.4 GB meanwhile.

**Cause.** The new leader has the returning member in Raft's probing state, and answers each of the heartbeat responses from the freeze with the same append
of up to 1 MB. A proxy that delivers the heartbeats before the first append reproduces it. The quorum needs this member, so it is not replaced.

**Fix.** After a freeze or a failed read, a coordinator proposes an empty entry to its member. If that fails and the commit index stays constant for 1.5 s, it
opens the member's append stream at the leader, and closes it. The leader then discards its queue, and the member reconnects. Raft tolerates the loss of messages.
The timeout doubles after each reset. In 12 trials of the same load, the majority was ready after 1.1 to 3.6 s.

**Failed attempts.** A first version acted only on failed reads. If the first copy holds all committed entries, reads succeed while every write waits.
A first test only delayed all streams equally, and the member then acknowledged an append before it had answered the heartbeats.

**Cost.** One log entry after each start, freeze or failed read of a follower. The request is part of etcd's peer protocol, not of its public API; it works
with 3.4.23 and 3.5.16. If a later etcd refuses it, the member waits as before.

**Test.** `test_store_returns_if_a_member_fails_as_the_frozen_leader_resumes` in `tests/coordinator/test_etcd_backlog.py`. On overloaded cores its freeze can
exceed etcd's 5 s connection timeout, and it then passes without the fix.

**Slower links.** An independent tester (a model) killed one of three coordinators, limited the link to the needed follower to 2 or 6 Mbit/s, and sent
a request of 0.8 MB. In most runs with a freeze of 1.6 s, and in some at 2 Mbit/s without one, the store accepted no write for over 90 s, despite four or five
resets. Such outages also occurred before the fix. Halving the reset's timeout after progress did not prevent them, and [they have several causes](large-write-stops-store-on-slow-link.md). At 20 Mbit/s, three outages
took 3 to 4 s. In 30 similar faults under load that ended with a repair of the link, every coordinator served within 20 s, and no write was lost.
