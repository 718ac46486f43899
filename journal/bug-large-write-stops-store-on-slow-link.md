# A large write stops the store if a needed follower has a slow link

**Found by** an independent tester (a model) of [the reset of append streams](bug-etcd-backlog-after-leader-freeze.md). It is open, and also occurred before that change.

**Symptom.** One of three coordinators is dead, and the link to the follower has 2 to 6 Mbit/s. After a request of 0.8 MB and a freeze of 1.6 s,
the store accepted no write for over 90 s in most runs. At 2 Mbit/s, some runs needed no freeze.

**Causes.** They come from etcd's metrics and the sockets' counters at 2 Mbit/s, where one copy needs 3.2 s. Their shares of the outage are not known.

| Cause | Evidence |
| --- | --- |
| A commit is hedged after 0.6 s, whatever its size, and each attempt is a log entry with the whole value. | Behind a proxy, the leader logged up to four copies. The next write was acknowledged after 14 to 21 s, against 3.4 s after a single put. |
| Attempts at the follower share the link with the append that they wait for. | Two of them were still sending 30 s after their timeout. |
| The connection of `open_and_close_stream` can stay open after `response.close()`, probably for the TLS shutdown. The leader sends the member's appends to it. | The follower's coordinator received 2 MB on it, while its etcd logged nothing. |

If the link is slow in both directions, the leader also steps down. The follower forwards its attempts, probably ahead of its heartbeat responses.

**No fix was tried.** Candidates are hedge delays that grow with the commit's size, and aborting the transport of an abandoned attempt or a reset.

**Test.** The expected failure `test_store_accepts_writes_after_a_large_one_on_a_slow_link` in `tests/coordinator/test_etcd_backlog.py` shows the first cause,
with a timeout of 10 s after the large commit. It is not strict, since the number of copies depends on timing.
