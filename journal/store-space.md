# Space in the store

**Problem.** In 0.5.0 only a request's record and an upload asked for space. Outputs, results and error files were written unchecked, and managed etcd's quota was
8 GiB on any disk. One key's valid requests filled a 60 MB SQLite disk, or three etcd disks of 400 MB. Deletions then failed, and so did a restart.

**Rule.** Every write that grows with the load first calls `Store.reserve_space` with its use and its key's claims (`store/capacity.py`). Each use stops at a fraction of
the quota, and a key may hold no more than stays free below that fraction.

| What | Reserved | Counted in |
| --- | --- | --- |
| A request | Its record and 256 tokens at its admission, then before each grant | `ledger/space/KEY`, committed with each state |
| A batch line | Three times that, for up to 4,096 tokens at once. Two thirds are for its result. | The same |
| An error file | At the batch's creation: the `custom_id`s and 64 bytes a line. A refused line adds its message. | The ticket |
| An upload | Each commit | Its marker, which has its key |

So ending a batch never asks for space. Requests that 0.5.0 stored count as empty for their key, but their grants obey the store's limits.

## Options

**The whole output at the admission.** Rejected by arithmetic: without `max_tokens`, a context of 131,072 tokens reserves 0.65 MB, or 39 MB with 20 log probabilities.
One key's share of 2 GiB would hold 3,300 plain streams, and a 60 MB disk 20.

**Only grant by grant, for lines too.** Rejected: 1,024 started lines reach the share together, and none finishes. With 4,096 tokens up front, 55 of the 600 lines of
the tester's batch finished on a 60 MB disk before it waited, against 0 in 0.5.0.

**A stream's limit on the current quota.** A disk that another program fills would cut every stream, against the guarantees. Streams use the quota at the last
admission instead, so only the store's own growth stops them. At 3/4, a key with its full share still streams on a half-full store. The price is that one key's
running streams can push the store past its half if the others hold over a quarter.

**The quota of managed etcd.**

| Attempt | Result |
| --- | --- |
| The smallest current quota, without a minority below 64 MB free | A tester left 75 MB on one disk of three. All 20 requests got 503, where 0.5.0 served them. |
| The smallest of each disk's largest measurement, and the majority's current one (chosen) | The store outgrows no disk. A member whose disk others fill may fail, which three coordinators tolerate. |

The log costs twice its files plus 86 MB, as measured each second. So a disk of 500 MB gives 286 MB at first, and 158 MB with two log files.

## Starting on a full disk

**SQLite.** A store that 0.5.0 had filled had 0 bytes free, and a WAL of 1,195 frames (4.9 MB) with 845 distinct pages, 140 of them beyond the file's end.
A checkpoint needs those 140 pages before it frees anything. A copy of the WAL in the temporary directory was rejected, because that is usually the same disk.
`store/wal_drain.py` applies what fits, moves the rest to the front, and truncates. Its test crashes it at every write. Deletions then failed for a second reason:
`secure_delete` writes as much to the WAL as it deletes. A retry with `secure_delete = FAST` after the error still failed 3 of 6 runs, because the WAL had by then taken the space
of its own checkpoint again. Below 6 MB free, the store now uses that mode and checkpoints every 32 pages: 12 of 12 runs passed. Deleted values then stay in free pages.

**etcd.** A recovery copies the directory, and a rejoin keeps the old one.

| Attempt | Result |
| --- | --- |
| Hard links for the older log files | Impossible: the fork changes the cluster id in each file. |
| A recovery in place | Rejected: the fork is not atomic, and a crash would damage the newest log. |
| Delete the log files before the last snapshot | Frees 128 MB of 450, enough for the coordinator's own files, but not for a copy. Kept. |
| Then the member with the oldest log deletes its data and recovers from a download, and the others do so in turn | Kept. `is_copy_redundant` leaves the newest logs on a majority at all times. |
| That, with 86 MB beside the download | Failed on disks of 330 MB, which had 65 MB left. |
| A filler file, so that etcd cannot preallocate its next log file | 5 of 6 runs passed. The preallocation still took the database's space. |
| A directory under that file's name | Passed 3 of 3 at those sizes, once the free space was measured before the fork, which makes the last file sparse. |

Three disks of 450 MB that 0.5.0 had filled with 13 uploads answered 26 s after the start, and served 10 s later, after the deletions.

**Still open.** With one or two coordinators no majority holds another copy. A log that needs three files since its last snapshot, as after uploads alone, may not fit
the emptied disk either. Both need free space or a larger disk (`test_lone_etcd_member_restarts_on_a_full_disk`).

## Costs and limits

- A pool with one key refuses its requests at a quarter of the quota, not at half.
- Each save of a request writes one more small key.
- A key's count is of logical bytes. On etcd, a key that creates and deletes in a loop can fill the history; a small disk then compacts every 30 s.
- The space of a request whose state is damaged stays counted for its key.
- A coordinator that is off does not lower the quota.
- Python cannot read a user's disk quota. The store notices it at the first failed write, and then has its reserve.
