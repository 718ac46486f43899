# Standbys that finish, and recoveries that use them

**Problem.** Four long pauses were left after [saved-cache.md](saved-cache.md): about 150 s in `memory-reclaim.toml` on real processes, 30 s after a crash at real size,
90 s in `morning.toml` and 61 s in `evening.toml`. Simulated figures are **one run each**, and the variants of a table were forked from one warm-up. That warm-up had the workers'
[adaptive copies](copy-rate.md), but none of the later changes to link estimates or the scheduler.

## memory-reclaim: a replay beside a warm standby

A real run with logs paused for 146 s. My first guess was a deadlock of the recovery, since every such pause had ended at the next event. It was a replay of layers 0 to 10,
and the next event's fence ended it because a standby had that cache all along.

| Time after the worker's eviction | Event |
| --- | --- |
| 0 s | The recovery's first decision follows the previous target, which moves layer 10 away. It drops the owner's cache of that layer. |
| 0.4 s | The search sees that cache in the owner's last report, and keeps layer 10 there. Views hid the removed weights, but not the removed cache. |
| 7 s | The weights are loaded. The next search is due after 8 s, and the failover does not check the cache. |

The worker's real memory use played no part. The window is one report, and the simulated pool's searches did not fall into it. Three rules close it:
views omit a removed cache, an outdated target evicts no warm copy, and the loss of one restarts the search.

One real run with four such events in 215 s then paused for at most 3.9 s, without a replay. It reached 63%, and 85% before the first event. The scenario itself was not run again,
so its 75% is not shown. In the earlier run the gap was 0.385 s against 0.307 s predicted, with no stage over 75% busy: microbatches had equal rows, and all queued behind one.
The scheduler has since sized them by time.

**Not kept:** a second fence whenever any copy could shorten a replay. Reports lag a preemption by 0.3 s, so each large preemption would have caused one.

**Failed attempt:** a target's prompt layers take no memory from second copies while a node is vacated. In eight pools of the planner's test model, the mean number of layers
without a standby rose in four and fell in none. That memory is simply short.

## Real size

The standby of layer 42 had downloads of the lowest class, which any urgent copy at either end paused. A cache is still worth more than weights: 150 s of replay
against 14 to 27 s for the same bytes. So a sole standby's download is urgent, but follows the urgent copies of cache. The simulator cannot show this case, since its warm-up
preloads the disks. Its effect at real size was not measured alone.

In the first run, one standby of speed 0.3 took three layers, which made its stage 1.9 times as long as any other. The cost of a failover was capped at that of a new copy, so
an existing copy always won. A share beyond 1.2 cycles now has a cost of its own. That is calculated from the run's status, and was not measured.

## morning: copies that never ended

A trace of the queue showed 47 copies of over 1.5 s in the first 80 s, of which 3 ended. Each event brought a new target and new standbys, and their copies displaced those that
were half done. The layers of the first desktop were still without a standby 70 s later.

| Variant | Copies that ended in those 80 s | Longest pause | `work_ratio` up to 210 s |
| --- | --- | --- | --- |
| Before | | 96 s | 59% |
| Layers with one copy go first | 3 | Over 95 s | |
| The most advanced copy of such a layer also goes first, and keeps its memory whatever the plans are | 9 | 40 s, after one of 29 s | 70% |

**The 30 s are missed.** Each pause costs about eight copies of 1.8 GB, so eight in two minutes need 53 MB/s on every remaining link, beside 38 MB/s of activations and pushes.
The sources are fewer than that: a standby that takes over four layers must send all four. The remaining pauses are two layers from one stopped owner each, at 15 s a layer or more.
Standbys that are scattered more widely would spread that, at the price of more stages after each failover. That was not tried.

## evening: the last standby of a leaving owner

The three desktops are switched off 60 to 120 s after their drains begin. An overdue target evicted the only standby of a layer that was still on one of them.

| Variant | Pause at the crash | `work_ratio` |
| --- | --- | --- |
| Before | 14 s | 80% |
| With the order of morning | 43 s, with a replay | 76% |
| A leaving owner's standbys also stay, and a copy with a standby as its source leaves the owner's link alone | 5.9 s | 80%, up to 430 s of 450 |

The last row was not run on morning. **The drains still take over two minutes.** The targets keep the throughput, so they give several layers to one fast receiver, at 25 to 40 s each, and
each further drain changes them. Handing all layers to their standbys at once would be faster, and cost throughput. That was not tried.

## switch-outage: still missed

Half of the streams continued 16 s after the return, and 34 that had resumed during the replay paused for 11 to 30 s. The returned desktops estimated their ports at 4 to 20%, so they
counted as slow, and their copies lacked the last 30 tokens of those streams. The recovery changed its target with each estimate.

**Failed attempts:** a margin for a recovery's target, first of 0.7, and then of 3 unless another is ready 2 s sooner. The second left two targets instead of ten, but both resumed after 21 s.
That fits the 12 s after which a stalled copy is given up; the copy was not identified. Those runs also had the new order of copies during the replay, so the loss may have another cause.

## A standby as the source of wrong entries

`handle_cache_update` needs no ownership from a standby that the leader has named, and a woken prompt owner may have entries of void microbatches. They reach no token: they lie
past the committed end of their sequence id, and that id never continues. The owner could equally have pushed them just before its revocation.

A smaller `MIN_QUEUED_DURATION_S` would not have reached that path, since every cache of the seeds counts as warm. Random sources reached it about twice in a pool. So the seeds from 400,000 on
deliver each stale job's entries to all workers. 48 pools with failing prompt owners accepted 882 such updates, and kept every invariant. The leader excludes no source.

## Timers

`Situation` had four values, of which two meant that holdings stay; it is now one flag. The three timers before a replay all remain, since they start at different times.

| Timer | From | Purpose |
| --- | --- | --- |
| 3 s | The failure | No plan that loses cache |
| Half of the replay | The failure | No change at all, for an owner whose host answers |
| 4 s | The last change of nodes | No eviction while nodes return one by one |

## Seeds

99 fault seeds from 400,000 on passed. Of 441 liveness seeds, two failed. In 501120 a standby was sized for less than the cache in use, which is fixed. In 502119 a drain has no
transfer for too long. That seed fails without these changes too, and is open.

## Known issues that stay

| Issue | Why |
| --- | --- |
| A replay outlasts 600 s | Its test needs 104 s for weights and 440 s of all remaining processors, which leaves 9% for the resumed streams; their gap of 1.6 s takes more ([bugs/slow-replay.md](bugs/slow-replay.md)). |
| Queued requests wait while the cache is full | 40 requests of 600 tokens share 4,492 entries, so they run in six rounds. An earlier start would preempt a running stream. |
| No stream changes its pipeline by plan; a spare worker's drain; a drained node's only cache | Each remedy pauses streams that run undisturbed today. Not attempted. |
| Full desktops exchange no layers in a cycle; three full desktops after a slowdown | Not attempted. |

## Only while a node leaves

"The most advanced copy first" at first applied always. On a standby whose link cannot follow all layers, it scattered the current ones, and kept fewer. The pool of `test_full_link.py`, simulated, seeds 1 to 3:

| Variant | Current layers of 24 |
| --- | --- |
| b1cbf4b1 | 13, 14, 14; the last ones |
| Always the most advanced | 8, 4, 7; scattered |
| The same, and a copy gets at least 16% of a full link instead of 2% | 9, 10, 9 |
| The same, and only a copy below 1% of a link lets another one start | 9, 10, 13 |
| Never, which without a leaving node is the present code | 14, 14, 10; the last ones |

The gain had been measured only while desktops left, so the rule now applies only then. morning.toml was not rerun.
