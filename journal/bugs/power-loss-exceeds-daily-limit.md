# A power loss of the whole pool let a key pass its daily limit

**Found.** An independent tester (a model) of request histories saw it under random faults, and a tester of fixes reproduced it. All processes were killed at once during streams that nobody resumed. Each lost the usage of 2 to 27 sent tokens, the oldest sent 0.18 s before the kill. Keys then received 402 to 427 of 400 tokens a day. With surviving workers they received exactly 400.

**Cause.** A token is sent before [its usage is on a disk](usage-lost-at-stop.md), and the workers' log is in memory.

**Fix.** A token is sent only after its count is in a write-ahead log in its coordinator's data directory. All streams share each write. A key with a daily limit also waits for a flush. The log is a preallocated ring of 2 MiB, so it works on a full disk, and the periodic usage file is its checkpoint. A token waits at most 0.25 s for the write and for the flush, and not at all while an earlier one hangs. The tester's script then found no uncounted token in 18 streams, and at most 400 of 400 received.

**Cost.** Three coordinators with etcd served 90 streams on four shared cores, for 10 s in one run each:

| Keys with a daily limit | Tokens/s | Gap at p99 | Coordinators' cores | etcd's cores | Median admission |
| --- | --- | --- | --- | --- | --- |
| Before | 1,012 | 0.12 s | 0.60 | 0.67 | 0.08 s |
| With the log | 1,017 | 0.12 s | 0.61 | 0.62 | 0.09 s |
| With a commit before each token | 840 | 0.45 s | 1.06 | 1.54 | 0.23 s |

Keys without a limit showed no difference either. A flush took 0.2 ms there; a slower disk adds its time to a limited key's tokens. A crash between the write and the send counts a token that only a resume delivers.

**Still open.** If the other coordinators serve again while that one stays off, they grant its unsaved tokens again. They cannot tell a stream that has sent nothing from one that has sent a second of tokens.

**Failed attempt.** Each token of a limited key waited for the commit of its usage. The open case then passed, at the cost in the last row: streams paused for up to 0.65 s without any fault, at under a quarter of the intended 400 streams. It also stops helping when the store is slow, since streams must continue then. It was not kept.

**Rejected.** A mark in the store that is ahead of the sent tokens bounds them only if streams stop at the mark while the store is unavailable. After a power loss it would also withhold unsent tokens from the key until the request expires. Flushing for every key would tie all streams to the disk's latency; without a limit, a power loss still takes 0.25 s of an abandoned stream's usage.

**Tests.** `tests/gateway/test_usage_log.py`, and `test_limit_holds_after_a_power_loss_of_the_whole_pool` in `tests/gateway/test_reservation_release.py`, whose case without the coordinator's return is an expected failure.
