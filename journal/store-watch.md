# A watch that only invalidates

**Problem.** Each coordinator read `control/` five times a second, the policy and the nodes every second, and all API keys every 2 s:
7.5 reads a second with their values, and a revocation took up to 2 s. Two promises rest on those reads: a leader sees a new layout
within `RELEASE_DELAY_S` or loses its lease, and a revoked key stops within 2 s.

| Option | Result |
| --- | --- |
| Apply the events of `/v3/watch` to a copy | Rejected. Events bypass `MajorityClient` and the repeated read after a failed checksum. A recovery reuses revisions, and a compaction needs a second path. |
| Prove a stream current by progress notifications | Rejected. They show that the member runs, not that it has the newest entries. A frozen or lagging member would hide a layout while the lease is renewed at another one. |
| Events invalidate, and the copy expires | Used in the simulator. On etcd it would be the old poll at 1.3 reads a second for each prefix. |
| Events invalidate, and one request verifies all copies | Chosen. |

The verification is one linearizable transaction every 0.5 s, which returns each prefix's key count and highest revision. A copy
that neither it nor a read has confirmed for 0.75 s is not used, so the reader then reads, or gets the store's error, as before.
Streams follow the member that answered the verification. They start at the current revision, so a compaction cannot refuse them.

A commit invalidates its own process's watches. Without that, a coordinator would start a leader, find no claim in its copy, and stop it.

**Measured** with three coordinators on loopback, over 10 revocations each: another coordinator refused the key after a median of 0.015 s
(at most 0.10 s), against 1.25 s (1.98 s) with 0.4.0.

**Costs.** With a silent stream, a control key is seen after at most 0.75 s instead of 0.2 s, once for each such failure. Each coordinator
holds four more connections. etcd still loads the watched values for the verification, so a watch is for small prefixes.
