# Slow is not dead

## Problem

At real size, living workers were revoked four times: a healthy prompt owner whose kernel was busy, which paused every stream
for 3.5 s, and a throttled node while it freed memory. A worker that returned, from such a silence or from a sleep, then lost
its caches. In a simulated sleep of 40 s they were 90% current, and were evicted within a second of the return.

## What blocks the heartbeat

`benchmarks/worker_stalls.py` runs the production worker with layers of 1.75 GB and 1.15 GB of cache each. Before e387f81, page faults of a new
cache blocked the event loop for up to 4.7 s, and for 22 s under a 30% quota. The longest stalls since then, on shared cores, against a timeout of 0.7 s:

| Phase | Full speed, three runs | 30% quota, two runs |
| --- | --- | --- |
| Join with six caches | 0.02, 0.03, 0.05 s | 0.09, 0.09 s |
| Add two caches | 0.03, 0.03, 0.03 s | 0.08, 0.09 s |
| Read three layers | 0.06, 0.12, 0.04 s | 0.21, 0.14 s |
| Free half of the streams | 0.02, 0.03, 0.03 s | 0.09, 0.09 s |
| Drop all layers | 0.01, 0.02, 0.02 s | 0.17, 0.09 s |
| Delete the files | 0.02, 0.02, 0.02 s | 0.30, 0.40 s |

The quota's period alone explains 0.09 s. The deletion was one `unlink`, which frees the file's page cache, and which a quota
cannot interrupt. That cache is now dropped in steps first. For a cached file of 1.75 GB, the longest system call took 110, 105 and 139 ms
of CPU time before, and 2.3, 3.5 and 3.0 ms after. In one pair of runs at 30%, the stall fell from 0.36 to 0.10 s.

The benchmark has no download and no leader, and its files are sparse.

## A fault of a prompt owner

a481e6b revokes that route alone. On real processes, a prompt owner of four workers was frozen for 10 s. Its route was
revoked after 1.3 s, and the longest gap of any stream was 0.51 s, against 0.32 s before the freeze. One run.

## Suspects

A stopped process's kernel still acknowledges packets. The leader reads that from `TCP_INFO` of the control connection: at most
one unanswered retransmission or window probe. Work moves off a suspect as soon as off any silent worker, and its copies
are replaced, since nothing says when it returns. Two things differ: its connection stays open for 90 s, and a replay waits.

| Delay of a replay | Outcome |
| --- | --- |
| 3 s, as for any other owner | Kept for unreachable hosts. A sleep and a power loss look the same, so **a sleeping desktop is not suspect**; the testbed's `pause` is. |
| A fixed long one | Rejected on paper: a small pool replays in seconds. |
| By the size of the whole cache | Written first. A standby that lacks 5% would wait as long as none at all. |
| Half of the time that the lost entries take at full speed | Chosen. The planner's holdings are ignored meanwhile, because it evicts surviving cache to prepare the replay. |

small-freeze.toml with `--standby-mode off` on real processes, alternately with a739b0b. All tokens were exact. Other work on the
six cores declined during the series.

| | Before | After |
| --- | --- | --- |
| Share of the ceiling | 16, 20, 25% | 48, 66, 82% |
| Longest pause, for a freeze of 10 s | 75, 71, 66 s | 10.7, 10.5, 10.4 s |
| Moved layers | 31, 29, 29 | 3, 0, 0 |

With a partition instead of the freeze, the replay began after 4.7 s, so the host was not taken for a suspect. The cost of the rule: if a suspect
never returns, its replay starts up to 90 s later.

## Missed fences

A worker that missed a revocation discarded all cache, since it could not tell which of its entries that fence had voided. A frozen one often
escaped this, because the fence was in its socket's buffer; a sleeping one cannot. The leader now keeps the last eight fences, and the
worker applies them from the last base that it knows. That equals having received each in turn, so no stamp is judged differently.
A planted bug that applies only the newest fence is detected with a sleeping owner that computes wrong values when it wakes.
A new leader has only the fences of its own term.

## The holdings of a worker that returns

Its caches count as cold until they are validated and within 2% of complete, so the planner's first decision evicted them.
Two simulated cases with the any-layer planner (69e0c2c), one run each: random day 57 with only its freeze of 28 s (8 nodes), and day 59
with a freeze of its desk-04 for 40 s (12 nodes). Shares are `work_ratio` for the 122 and 110 s after the return.

| Option | Day 57 | Day 59 | It decodes again after |
| --- | --- | --- | --- |
| None | 0.872 | 0.914 | Not in either run |
| The old caches take what memory the planner's holdings leave, for 30 s | 0.885 | 0.901 | 6 s; not in the run |
| The worker is hidden from the planner until its caches are warm, for up to 20 s | 0.873 | 0.859 | 22 s; 21 s |
| **The planner sees it, but it keeps its own holdings until they are warm, for up to 20 s** | 0.894 | 0.954 | 10 s; 23 s |

The first option failed because the planner filled the memory with further weights. The second delays the prompt layers, which need
no cache. Differences of 2 to 4 points are within what one planning decision changes: while the worker was frozen, day 59 had 0.63 with each option and 0.65
without. The choice rests on the transfers that it saves. Only the chosen option was committed, with an added check of the memory for the cache.

## Checks

400 seeds of `tests.simulation` passed. `tests.promises` with twelve freezes and partitions of owners, each held for 20 s (seed 2601), broke no rule.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### A silent worker

Work moves off a worker whose heartbeats have timed out, and the planner replaces its copies. The worker itself keeps
its weights and the cache of running streams.

| `Liveness` | Evidence | Its connection to the leader | A replay of its layers waits |
| --- | --- | --- | --- |
| `SUSPECT` | Its host still acknowledges packets, so the process is stopped, swapping or starved. Only a leader on Linux can tell. | Stays open | For a share of the time that the replay would take |
| `UNREACHABLE` | Anything else, such as a sleep, a power loss or a partition | Times out | Briefly |

A worker that returns applies the first fence that it has missed. If the leader no longer has that one, the worker discards
its cache; fences are named by epoch and leader, because a restored store reuses epochs. It then frees the sequences that have
finished, and pulls only the entries that were written meanwhile. Its weights count at once. It keeps its caches until they
have caught up, so that the planner judges them as warm copies. They can end a replay: a fence keeps all entries of a
sequence whose rows are all committed, and every entry that an earlier fence kept.

| Case | Rule |
| --- | --- |
| The pool needs the silent worker | New requests wait up to 0.85 s for their 503, and are admitted if the worker returns meanwhile. |
| A leader misses workers that another coordinator hears | That coordinator admits requests for up to 8 s, in which the leader recovers or is replaced. |
| The coordinator itself was frozen | It gives the workers 3 s to reconnect before it reports them as lost; `status` waits for that. |
| A worker hears from no leader | After about 30 s (50 s while still connected) it frees prompt caches and the blocks that no stream reads; within 10 minutes, all cache. |
