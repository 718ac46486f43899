# One owner of holdings, and one boundary of the scheduler

**Problem.** A review of 0.4.0 traced one migration. Seven statements in three files assigned a member's holdings, and two functions undid the
planner's decision just after adopting it. The leader assigned twelve fields of the scheduler, and copied ten others into the planner's view. The
coordinator reached through the controller into the planner, the members and the scheduler. A sequence's state was spread over an id of 0, an expiry of
`None` and two flags. The longest outages are decided in this code (a preemption in all 80 layers just before the cutover that frees the memory, a replay
instead of a copy), and none of those policies could be changed in one place.

**Decision.** Change the structure first, with identical simulated results, so that each later gain or loss belongs to a policy. This entry changes no policy.

## The fingerprint

`python -m tests.simulation.fingerprint` hashes each plan, assignment, microbatch, token, failure and load of every leader, with its virtual time.

| Cases | Content |
| --- | --- |
| 12 scenarios of 70 s, with 4 or 5 desktops | Throttles, crashes, freezes, drains, a memory limit with a burst, conversations, a takeover, a joiner; 1.3 to 2.5 copies of memory |
| 40 seeds of `tests.simulation` | Random faults, routes and standby modes |
| 60 seeds of the scheduler alone | Several keys, batch requests, a changing capacity, lost cache |

It takes about 3 minutes on 4 cores. Two runs with different `PYTHONHASHSEED` agreed in all 112 cases.

| Step | Cases that equal those before it |
| --- | --- |
| The coordinator uses only the controller's methods | 13 of the 13 that were run |
| `Capacity`, `CacheDemand`, and the split of `scheduler.py` | 112 of 112 |
| `Reconciler`, and the split of `placement.py` | 112 of 112. It and the previous step together also equal 120 more fault seeds. |
| Sequence states, the explicit order, and moves | 112 of 112 |
| `move_counts` in the status, and `take_changed_sequences` | 111 of 112. `takeover` changes with the first alone: it has three coordinators, and the status that they exchange is longer. |

- **A false alarm.** 39 cases differed across the first step, which only renames calls. Another commit had reworded the plans' reasons in between.
  A reason is part of a plan, and its length changes a frame's time. Compare a commit only with its parent.
- `tests/simulation/test_routes.py` draws a random number in each call of the function that it wraps, so half of the fault seeds also fix how often
  `Reconciler._complete_holdings` is called. `MoveTable` therefore reads `Member.holdings` directly.
- `validate_state` first failed at once: between `discard_microbatches` and the fence, a sequence whose row was discarded is in no queue. That is
  correct, and was nowhere stated. It is now `SequenceTable.awaits_fence`.

A count of the branches showed how much the cases test. Preemptions occur in 64 of them, and the three promotions in 58, 25 and 50. But a returning member, an awaited
owner and a readmission occur in one case each, and a released draining member in three. No case removes a member from its pipeline, ends an `INTERRUPTED`
sequence, or returns one to the prompt route.

Two differences are possible that no case shows. The tag of an overdue stream was its time less 1e12, which rounded it to 122 microseconds; it is now exact.
And a draining member that a settlement takes out of service while the model does not fit may be released one tick later.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where `CacheDemand` is defined | In `planner/interface.py`, and the planner's view contains it. A new figure needs no change in `leader/`. | In the scheduler, with the leader copying each field as before |
| Where holdings are stored | On `Member`, so they end with its connection. A test of the source enforces the single writer. | In a private table of the reconciler: `MemberTable.is_drained` would need a callback, and each disconnect a cleanup. |
| The unit of a move | The weights or the cache of one layer. The workers transfer them separately, and the planner drops them separately. | A whole replica. My first draft could not say what was lost when a node kept the weights and dropped the cache. |
| A move that its target no longer needs | `SUPERSEDED` while it keeps its memory, since a later target may finish it | Turning it into a standby's move. That finishes when the copy is complete, so bytes that are evicted a second later would count as used. |
| A sequence's state | Two: where its cache is, and who reads it | One: a detached sequence can be in each of the four states of its cache. |

**Moves are derived, and decide nothing yet.** The order of transfers and the check against memory are still those of `planner/holdings.py:fit_claims`.
Moving them here would have changed results. Following the moves took 2.2 ms of a tick's 13 ms in a simulated cold start of 24 desktops, when every
holding is a move (CPU time, one run on a busy machine). It was not measured in a settled pool.

The counters of some scenarios, each of one simulated run. They include the first load of the model, which is 16 moves and 8 GB.

| Scenario | Started | Finished | Abandoned | Copied GB | Unused GB |
| --- | --- | --- | --- | --- | --- |
| `throttle` | 36 | 27 | 5 | 15.6 | 0.6 |
| `join` | 36 | 29 | 1 | 16.7 | 0.4 |
| `freezes` | 29 | 21 | 8 | 17.1 | 1.9 |
| `freezes-without-standbys` | 37 | 21 | 16 | 12.5 | 4.2 |

A complete standby counts as used, and a superseded move as neither until it ends. So `unused_bytes` is lower than the bytes that no owner ever computes with.

## Where each planned policy belongs

These come from reading the code. None was measured.

| Policy | Place | Notes |
| --- | --- | --- |
| A started move finishes | The last branch of `Reconciler.reconcile_holdings`; `planner/target.py` | The branch can add the holdings of `moves.list_moves()` that have started, if `count_cache_capacity` allows. That keeps the bytes, but only a target that includes them uses them, so `PipelineView` needs the moves too. `Target._update_eviction` abandons a target after 12 s without progress. |
| Ordered moves through full nodes | `planner/holdings.py` (`rank_moves`, `fit_claims`), `planner/cutover.py` | A `BLOCKED` move is the case. Today `Target.is_deadlocked` stops the pipeline for it. |
| Drop weights and pause before preempting | `CapacityTracker.update_capacity`, `CacheManager._preempt_excess` | `preemption_token_count` is the largest sample of 6 s, whether or not a cutover is about to free memory. The tracker can read the moves. A pause needs one more field of `Capacity`, which `MicrobatchIssuer` obeys. The worker's `MemoryGuard` evicts owned layers after 8 s on its own, so both must change together. A new leader has no earlier sample (bugs/failover-preempts-for-stale-standby.md). |
| A replay only if it ends sooner than the copy | `PlanTransitions._get_cold_failover_delay_s` and `_awaits_suspect_owner`; `planner/cutover.py:select_failover` | Three timers decide this one question: 3 or 60 s, half of the replay's time, and the planner's `return_timeout_s`. One comparison could select the `Situation`. A cache move's `present_bytes` over time is the measured rate. |
| A recovery keeps partial copies | The first branch of `planner/holdings.py:claim_replicas` | It claims only warm caches. The reconciler's rule for started moves would cover it too. |
| A replay uses cache that returns | `Reconciler._find_returning_members`, `Sequence.trusted_lengths`, `SequenceTable.rewind_sequences` | A return is an input only while `SERVING`. A returning worker then applies the fences that it missed, which truncate it to the replay's progress. Lengths are read from the workers only at a fence. |
| Protect the last layers first | `planner/replicas.py:place_replicas`, and the claims in `planner/holdings.py` | Second copies are placed, and get memory, in ascending order. |
| A cache with several sources | `worker/cache/follower.py`, `planner/score.py` | A `Move` has no source yet, because a worker derives it from the plan. |
| Placement by switch | `NodeView`, filled in `ViewTable._create_view` | `_round_link_rates` reports the typical rate for every link above half of it. |

`Situation.READMITTING` exists only to keep the results identical. Its decision is void, but its holdings are adopted, and stay if the next tick awaits an
owner. Treating it like `AWAITING_OWNER` looks right, and removes two branches.

## One fair order for the waiting queue (as proposed; [queue-order.md](queue-order.md) has what was built)

`scheduler/priority.py` now states the whole order: service class, urgency, tag. Three promotions still rewrite a sequence's priority, and no fixed key can equal them.
Each depends on the state at a refresh (whether the head lacks memory, a deficit of admitted tokens, the keys' shares), and one is undone when memory returns.

The proposal is earliest deadline first within each tier, with a deadline that is computed once, at enqueueing:

`deadline = since + min(bound, (uncached tokens + 200 + weight * cache tokens of its key) / rate)`

- `since` is the arrival, or the last token of an interrupted stream. `rate` is the 600 tokens/s of `FairClock`. A key's cache tokens include its waiting sequences.
- `bound` is about 15 s for an interrupted stream, and longer for a new request. It replaces both promotions of overdue sequences.
- The key's term replaces the promotion of low-usage keys, and the turns of the keys.

The risks: at the bound the order is first come, first served, so one key's burst delays the others, which the deficit prevents today. And `LOW_USAGE_KEY` also
selects the victims of a displacement, which would need `KeyShares` directly. `tests/scheduler/test_overload.py` and `test_key_shares.py` state what must hold.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### From a decision to the workers

```
Scheduler --CacheDemand--> PipelinePlanner --Decision--> Reconciler --holdings--> workers
    ^                             ^                          |                       |
    |                             +-------- ViewTable <------|------- reports -------+
    +------Capacity------ CapacityTracker <------------------+
```

| Part | Job |
| --- | --- |
| `scheduler/memory.py` | Keeps the sequences within the `Capacity`, and states their `CacheDemand`. Both values are immutable, and no other package assigns a field of the scheduler. |
| `leader/views.py` | What each healthy member has, from its reports |
| `leader/placement.py` | Calls the planner |
| `leader/reconciler.py` | The only writer of holdings |
| `leader/moves.py` | The state of each copy on the way to the target |
| `leader/copy_queue.py` | Which copies of cache run, from which node, and which downloads are urgent |
| `leader/returned_cache.py` | The copies that could shorten a running replay |
| `leader/capacity.py` | The only source of the `Capacity`: the cache that fits beside the holdings, and the routes' timing |
| `leader/transitions.py` | Stores a decision's plan, or waits for a lost owner |

The first row that applies gives a member's holdings. Its assignment adds the layers that it owns in a live plan.

| Case | Holdings |
| --- | --- |
| A recovery waits for a suspect owner | Unchanged, since a replay's weights may evict cache that the owner's return needs |
| It is drained or paused, and out of service | None. A stopped owner keeps its cache while a recovery copies it. |
| It has returned, and its caches catch up | What it has, for up to 20 s |
| It is healthy, and the model fits | The planner's |
| It is leaving, and owns no layer | None |
| Any other | Unchanged |

A **move** brings the weights or the cache of one layer to one member, for an owner in the target or for a standby.
Its state follows from the holdings, the target and the reports.

| State | Meaning |
| --- | --- |
| `BLOCKED` | The target needs it, but the member has no memory for it yet |
| `QUEUED` | It has its memory. Nothing has crossed the link; a read from the disk may be running. |
| `COPYING` | It has *started*: bytes have arrived |
| `READY` | The copy is complete, and waits for the cutover |
| `SUPERSEDED` | It started for an earlier target, and still has its memory |
| `FINISHED` | The member owns the layer, or the standby is complete |
| `ABANDONED` | It has lost its memory, or the member has disconnected |

Each node sends one copy of cache and receives one at a time. The others are *deferred*: they keep their memory, and get no pushes.
A copy that uses under a tenth of a link does not hold others back, and one of under a second does not wait. The order is:

1. In a recovery, the target's copies, which all run at once.
2. Copies of a cache that only leaving nodes have.
3. Urgent copies before the rest. Among each, first those of a layer without a second copy, and then the target's.
4. While a node leaves, the most advanced copy. Then the order of the holdings, which has the last layers first.

While a node leaves, the most advanced copy of a layer without a second one keeps its memory, even if a new plan prefers another node.

A standby can take over only with the weights. If no warm standby of a layer has them, one downloads them urgently: after the
urgent copies of cache on its link and on its source's, and before all others.

Each pipeline's `move_counts` in `/admin/status` has the owners' started, finished and abandoned moves under the present leader.
`copied_bytes` includes the standbys. `unused_bytes` is the part of abandoned moves, even if their weights remain on a disk.
