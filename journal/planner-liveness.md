# Recoveries and drains that did not end

## Problem

The planner of any-layer-planner.md left a recovery in `loading` without a transfer, and two of four drains unfinished. Neither was traced.

## The recovery

Seed 9205 of the promises' check passed, with one recovery of 31 s. With `--kinds shrink` its third fault never recovered.
The target lacked one layer, which was on its owner's disk, and the holdings left 0.8 MB of 153.6 MB free.

| Guess | Result |
| --- | --- |
| The target exceeds a node's memory | No: it fitted. |
| The worker's cache is larger than the leader assumes | Not seen. A worker now evicts later holdings after 2 s in that case; this never triggered. |
| The leader hides a loaded layer as evicted | No. |
| **Prepared cache pages** | Each maintenance pass trimmed them for the missing weights, and then prepared them again, up to 2% of the limit. The loader only saw the memory in between passes. |

The former planner rarely filled a node that far. Memory that a holding still needs is no longer spare, and 14 of 14 such faults recovered, in 2 to 16 s.

Seed 799 of `test_service_returns_after_random_faults` was no stall. One node had to download nine layers, at 25 s each since the test pool
got transfer rates, and the test allowed 90 s. Its downloads take 5 s again.

## The drains

`tests/planner/test_liveness.py` runs random pools with up to eight faults, disks down to 20 MB/s and unequal end layers. It fails if no transfer
advances for 15 s of a recovery or 45 s of a drain. In 700 seeds no recovery stalled, and five drains did. None of the causes was the disk's rate.

| Seed | Cause | Change |
| --- | --- | --- |
| 48 | The only free slot was on a throttled node, which cost more than an overdue layer's price of 1. | The price is 100, and a violation's 1,000. |
| 150, 336 | The search started from a repair that ignored memory, and did not mend it. It then ran only every 30 s. | The repair counts memory, and an overdue drain is searched every second. |
| 210 | The layer fitted only where another had to leave first, which no target could propose. | An overdue drain's target may. |
| 452 | The step that frees the target's memory waited for a stall, which was never detected. | It does not wait once the drain is overdue. |

When the drain timeout rose from 20 to 70 s, a target that was ready waited for all of it. It now cuts over at once, and a drain without
an advancing transfer is overdue after 12 s.

Full nodes still cannot exchange layers, so a drain that needs a cycle of moves does not end. No seed produced one.
**Seed 862 still fails**, the only one of seeds 700 to 999. Its cache fills all memory, and its target lacks 0.3% of one node's memory for the reserve,
which the score tolerates and `fit_claims` does not. An overdue drain should lower the reserve instead.
bugs/drain-never-ends.md has the later fixes of both.
A simulated drain of the fastest of four nodes takes 55 s with disks of 500 MB/s, and 60 s with 20 MB/s.

## Found on the way

- **Searches never paused in small pools.** A search that began and ended between two evaluations did not restart the interval. An idle coordinator
  used 18% of a core, a layer was always pending, and the warm-up waited for its timeout of 120 s.
- **A replay was limited by links that it does not use.** The model sent the replayed tokens through the later layers' stages too. The busiest node's
  time for the replayed layers fell from 5.0 to 4.0 without that, and to 3.0 with twelve replayed tokens for each generated one instead of six.
  The twelve alone changed nothing.
- **Enrollment.** With eight nodes enrolling into four, 273 to 302 holdings were assigned for a final 149 to 184, but at most four downloads were in vain.
  A first plan is now revised only for a gain, which changed little, and its standbys wait 5 s after a revision. With a node every 0.3 s, 194 holdings
  are assigned instead of 275 to 292, and the first plan runs 2% later. With one every 20 s the count hardly falls, and the plan is 5 to 8% later: early
  standbys are often a later target's layers. A wait of 30 s assigned 225 to 233 there, and was 6 to 14% later.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### When memory is full

The model fits if any assignment of layers to nodes has room for the weights and the cache. The test is exact for ten distinct
layer sizes, or for two frequent sizes and the end layers. With more, it rounds the closest sizes up.

A planned move leaves room for the peak of the running streams' cache, if all grow to `max_tokens` and free their entries when they end.
A stream's expected growth is the share of `max_tokens` that recent streams with a similar limit have used, or its output so far if that is more.
A move that takes no layer from a leaving node can be undone, so it leaves room for at most that growth, and only for
the next 120 s of it, or 8,192 tokens if that is more.

A move off a node with a throttle or a full port needs no room for the reserve that an earlier peak has left.

If no plan of all present nodes has room for the peak, the cache is overcommitted. The growth then counts up to 8,192 tokens in all,
or 48 for each stream if that is more. A move off a leaving node also leaves room for the peak of the expected growth, or for
as much cache as any plan holds. It does not wait for that if requests with `ignore_eos` alone are expected to exceed every plan.

Every plan, and its second copies, leaves room for the expected growth of the next 20 s. While no request waits for memory, layers
move for that at any cost in throughput. If layers return to a throttled node for their memory twice within 300 s, they stay there until no peak
has needed that memory for twice that interval, or until a node joins, leaves, slows down or recovers.

| Situation | What happens |
| --- | --- |
| The other nodes cannot hold a leaving node's layers | It keeps them. A drained node gets no others, even if the pool then refuses requests. |
| An owner fails while a draining node has the only copy of its cache | That node takes over those layers, so that no stream replays, and its drain continues. |
| They cannot hold the running streams' cache too | The node waits until enough streams have ended. A paused node, which stops in any case, waits for at most half of the time until then. |
| A node without layers is drained | It leaves without waiting. Running streams that would have grown into its memory are preempted later. |
| A node is about to leave | New requests get at most 90% of the cache that will remain. |
| A drain is overdue, or the plan has no room for 2,048 tokens or for one waiting request | The move takes the memory of second copies and of new requests. Layers may first move between the other nodes. |
| Such a move has had no memory for 12 s | New requests wait until the running streams have ended. The pipeline then stops, and its nodes exchange layers. Each layer's file must be on a coordinator, an origin or a worker's disk. A worker keeps a file that only workers have. |
| No copy of a leaving node's cache has advanced for 3 s | Their links are tested. The layers move around a cut link, or else once the running streams have ended. |

## Four seeds of 0.5.0

Four of the 3,000 seeds from 800000 on fail. Two drains stall: seed 801529 has no transfer for too long, and seed 802557 has not ended after 643 s. In seeds 800485 and 802447,
a cutover gives a layer to a node whose copy is not nearly complete. The 3,000 seeds of `tests.simulation` from 700000 on pass.

- **802557** is fixed (bugs/overdue-drain-alternates-targets.md).
- **801529** passes since the changes of lowered-limits.md. Its cause was not traced.
- **800485 and 802447** take another course since bugs/batch-stalls-copies-and-drains.md, and pass. Their cause is open, and `test_cutover_has_a_complete_copy` shows it directly. A copy is warm if it lacks at most four entries for each running stream, since so many can be in transit. The test's pool preempts 97% of the cache there, but still reports 300 running streams,
  of 30 entries each. The copies lacked 1,110 of 9,680 and 435 of 9,005 entries, while the test allows 3%. The larger remainder is 4.5 MB, or 40 ms of a port, and the new owner pulls it before it computes. A limit of 3% would leave every standby
  cold while contexts are shorter than about 130 tokens. A fix needs the workers to report whether a backlog is of the first copy or in transit; that was not built.

With these changes, 1,173 further seeds between 900000 and 903000 passed, and none failed; the run was stopped for lack of time.
