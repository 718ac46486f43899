# A large write stopped the store if a needed follower had a slow link

**Found by** an independent tester (a model) of [the reset of append streams](etcd-backlog-after-leader-freeze.md). One of three coordinators
is dead, and the link to the follower has 2 to 6 Mbit/s. After a request of 0.8 MB, the store accepted no write for over 90 s.

**Cause.** A commit was hedged after 0.6 s whatever its size, and each attempt is a log entry with all values. Once one copy needs over 0.6 s,
copies arrive faster than the link carries them, and the caller's retry after 5 s adds more. The first guess was that smaller commits alone
would fix it. They do not: the second row below has four commits of 200 kB.

**Fix.** A further attempt first sends an empty write that reads the commit's marker (`store/etcd_commit.py`). It waits in the log behind
the earlier copy, so the values are sent again only if that copy never arrived. No rate is assumed, and a frozen member still costs 0.6 s and one
round trip. Hedge delays that grow with the size were rejected: they need a rate, and delay each failover on a fast network.
The request ledger separately stores a request in parts of 64 KiB, one commit after another, and commits at most 256 KiB.

**Measured** with `tests/store/measure_slow_link.py`: 0.8 MB in all, etcd 3.4.23, `htb` at 2 Mbit/s each way with a queue of 0.1 s, four runs at a time on four
cores of a busy machine. The figures are the longest time between two acknowledged small writes, in seconds, for each run. "Frozen" adds a freeze
of the follower for 1.6 s. A run ended after 120 s in the first and third rows, and otherwise after 90 s.

| Client | Commits | Writer at the leader | The same, frozen | Writer at the follower | The same, frozen |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 1 of 800 kB | 120 | 120 | 39, never written | 120 |
| 0.4.0 | 4 of 200 kB | 41, never written | 78 | 87 | 80 |
| With the probe | 1 of 800 kB | 3.8 | 120 | 120 | 106 |
| With the probe | 4 of 200 kB | 1.0, 1.0, 1.0 | 4.9, 3.3, 7.1 | 3.5, 4.9, 5.3 | 4.6, 7.2, 13.4 |
| With the probe | 12 of 64 KiB | 0.6 | 2.5 | 0.9 | 1.8 |

At 6 Mbit/s, one commit of 800 kB gave 4.0, 2.6 and 4.8 s in the last three columns.

**Cost.** In 12 kills and freezes of the etcd leader (`measure_failover`), the median wait of a commit was 0.68 to 0.71 s, against 0.64 to 0.69 s before.
At least three waited for the second hedge, 1.3 s, and none did before. An earlier measurement without the probe had such a wait too, so this may be chance.

**What remains** is in etcd, and needs a commit that occupies the link for several election timeouts. These explanations come from the earlier
metrics, and were not traced again. A follower forwards a proposal in the stream of its heartbeat responses, so the leader steps down. A new leader
then repeats the append for each heartbeat response. So both changes are needed, and a new writer must keep its commits small.

**Also changed.** The connection that resets an append stream is now aborted: after a TLS shutdown it had received 2 MB of appends. That alone did not
end the outage with 800 kB and a freeze, and its own gain was not measured.

**Tests.** `test_values_are_sent_again_only_if_etcd_lacks_them`, and `test_store_accepts_writes_after_a_large_one_on_a_slow_link`, which was an expected failure.
