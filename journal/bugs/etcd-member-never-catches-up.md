# A coordinator stayed unready after a freeze

**Found.** Seed 801 of the promise check. One of five coordinators was frozen for 22 s, and was not ready 60 s later. It served requests
through the other etcd members, and logged nothing.

**Reproduction.** Five coordinators under that seed's load, with links of 50 MB/s and etcd 3.4.23 at the log level `info`. Restart one, and freeze
the etcd leader for 22 s as soon as the first votes again. The first attempt stayed unready for 124 s.

**Cause.** From 0.4 s after its streams to the member had reopened, the new etcd leader dropped appends, because its send queue was full. The member's
applied index stopped at 3,593, so its reads timed out. That ended only when the leader had compacted its log past that index, and sent a snapshot.
The probable mechanism, not captured on the wire: a dropped append puts the follower back into Raft's probing state, in which every heartbeat response
queues the same large append again. Each linearizable read causes a heartbeat, so the duplicates arrive faster than the link carries them.

The coordinator took its member for one that is cut off, and left it running.

**Fix.** A member is replaced if for 8 s its reads fail, it has a leader, and the other coordinators with a quorum are a majority without it.
Its removal discards the leader's queue. In the same reproduction, the coordinator was ready 24 s after the freeze.

**Wrong guesses.** A lack of cores, and a membership that was outdated by the other coordinator's rejoin.

**Cost.** A member that needs over 10 s to catch up for another reason is replaced too, and copies the database.

**Limit.** A member that the quorum needs is never replaced, because a recovery would then need all coordinators.

**Test.** `test_lagging_member_is_replaced_unless_the_quorum_needs_it` in `tests/coordinator/test_etcd_membership.py`. It fails the member's quorum
checks directly, because the full queue needs a limited link and is a race.
