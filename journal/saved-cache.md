# Cache that a short wait saves

**Problem.** The longest outages of 0.4.0 were the pool's own decisions. A lowered memory limit preempted most streams seconds before the cutover that
freed the memory. A fixed 60 s dropped a stopped owner's intact cache. A replay ignored the cache that returned. [reconciler.md](reconciler.md) prepared the structure.

Figures are shares of the ceiling (`work_ratio`) of **one simulated run each**, unless they say otherwise. The planner, the scheduler and the workers changed
between the runs too. The small scenarios have the shape of the full ones, with 7 to 10 desktops and 32 to 40 layers, and run in a sixth of the time.

| Scenario | Before | After |
| --- | --- | --- |
| Small memory-reclaim | 16%, a pause of 149 s | 72%, 18 s, no preemption |
| memory-reclaim | 23%, 294 s ([baseline](baselines-0.4.0.md)) | 83%, 3.2 s, no preemption after either event |
| The same on real processes | 27%, 154 s | 60%, 19.7 s, no preemption, 98,145 exact tokens |
| Small morning | 43%, 145 s, a replay | 82%, 20 s; with the queue of copies 88%, 8.6 s |
| morning | 43%, 265 s, a replay | 75% and 50 s; later 79% and 90 s. No replay. |
| Small switch-outage: from the return to the last stream's token | Not within the run's 50 s | 6.9 s |
| switch-outage | A pause of 243 s | 69%. Of 371 streams, 353 advance within 10 s of the return, and the last after 38 s. |

The real run misses its 75%. It was at 69% before the first event, on a machine with a load average of 60 to 80: its layers took 17% longer than their CPU time.
Its two phases kept 86 and 81% of that rate. morning misses its 30 s, and switch-outage its 10 s for all streams; the sections below say why.

## Memory

Three rules had to change together. The worker evicts weights before cache. Preemption counts only the owners' memory, and waits for a target that is ready sooner than the
excess would be recomputed (`count_protected_entries`). A recovery prices the share that its plan would preempt like a replay.

- **No pause field.** reconciler.md expected a pause in `Capacity`. An owner without weights already causes a recovery, which is that pause, and lets copies fill the links.
- **No minimum wait.** A first draft waited up to 20 s for any target with more room. By the code, a pool whose cache is always full would then stop
  for each small overflow that one preemption resolves. The comparison has no floor; the draft was not run.
- A recovery's search started from the running plan with only absent nodes' layers moved. It now also vacates the layers that exceed a node's memory.
- While the model does not fit, nothing is preempted, since no stream could continue anyway.

What remains is the source's link: a layer without a standby takes 9 s in this pool.

## A stopped owner

The planner did not see a stopped owner, so it planned a replay, and the cache was copied only by accident: 21 to 25 all to one node, three of them from living owners.
It is now a node without memory in the view. `awaits_copies` replaces the 60 s and the 4 s of a stalled copy.

- A "warm" copy may lack 2%, which was then replayed. A source that computes nothing is now copied to the last entry.
- **A mistake:** the first queue deferred every other copy during a recovery. In morning, 20 links then idled for 29 s, and the next owner that stopped
  had no standby either: pauses of 29 and 50 s in a row.
- **Using those links did not shorten the outage:** the next run had one pause of 90 s. The sixth desktop had four layers without a standby, since about
  half of all second copies were still being rebuilt, at 2 to 3% a second on decode owners' links. The recovery's targets then changed their destinations
  several times: layer 19 was warm on one node while another copied it from 0%. Two more owners stopped meanwhile. A recovery that keeps its
  started destinations, and takes any warm holder as a source, is the next step.
- Two timers remain, for an owner that sends nothing: 3 s, or half of the replay for a suspect one. No rate can be measured there.

## One copy at a time

In the small morning, 15 to 25 copies ran at once at 1% a second, on links that were 80 to 100% full. One went from 12 to 16% in 15 s, and others restarted with each target.
Each partial copy also takes its layer's pushes, 5% of a link at both ends. `CopyQueue` lets each node send one and receive one. By itself: 82 to 88%, and 20 to 8.6 s.

A priority at the source's egress would keep the links fuller, but not stop the pushes. It was not built.

## Returned cache

A second fence used to truncate every layer up to the last lost one to the replay's progress, because uncommitted rows may have written there.

| Attempt, in the small switch-outage | The last stream's token after the return |
| --- | --- |
| A fence keeps all entries of a sequence without uncommitted rows; the recovery first waits for the microbatches in flight | 18 s. Cutovers to the returning nodes made the owners pull their whole cache, and the wait timed out. |
| No cutover for 3 s after a return | 10.7 s; median 7.5 s |
| No wait for the microbatches | 25 s; median 1.6 s. Resumed streams replayed their last 50 tokens. |
| Workers also keep what an earlier fence kept; the fence waits up to 5 s for the returned copies to catch up | 21.5 and 7.2 s in two seeds. The catch-up had a standby's priority. |
| The catch-up is urgent, and the recovery prefers the fullest copy | 6.9 s |

The full scenario then took 25 s, of which 14 s were four disk reads on a node that had only the cache of those layers. Such a node now loads their weights during the replay.

In the next run the return saved only a part, and the pause was 241 s: the replay's plan had dropped both copies of surviving layer 19. It now prices one copy of each surviving layer.
In eight tight pools of the planner's test model, that lost 7 surviving layers instead of 18, and started the replay 2 s sooner, but lowered its predicted rate by 6%.

In the last run the fence came 5.6 s after the return. Seven cutovers for the returned nodes' new link estimates followed within 6 s, and hardly a token came from 159 to 168 s.
That stall was not traced. Three seeds of the small scenario ended within 6.9, 7.2 and 9.7 s.

A returning worker applies only the first fence that it missed, since it wrote nothing under the later ones. The planted bug `trust_rows_in_flight` shows that the seeds
detect a fence that keeps too much. Their cache is too small to end a replay, so further seeds ran with any returned entry ending one: 425 passed, with 23 such recoveries.

**Not built:** a planned cutover and a `PrefixQuery` instead of the fence, which would pause no resumed stream. **Not saved:** streams with a reused prefix, which get new ids at the first fence.

## Full links

| Evidence | Before | Now |
| --- | --- | --- |
| A microbatch in a connection whose packets are acknowledged | A peer test after 0.5 s, and a revocation after 6 s | No stall for 30 s. Only Linux tells. |
| A new owner that still receives its cache | A peer test after 2 s | No stall |
| A failed peer test | An exclusion | On a full link, nothing in the background, and an exclusion only after a stall of 4 s |
| A settlement | Revoked 20 or 30 s after its start | That long after its last progress |
| Late heartbeats | A timeout | None while other workers receive its microbatches |

My first evidence of a full link was the progress of copies. A simulated slow-ports run still excluded a node whose port was filled by activations and pushes, so workers now report `is_link_full`.

## Shifts

A target had to fit beside the running decode layers. It may now use the memory that its own moves free, if the full nodes form no cycle (`planner/shifts.py`).
In 34 random pools of the planner's test model, with 1.3 copies of memory and one slowdown, the predicted throughput after 150 s rose in 8, by 2 to 20%, and fell in none.
The mean over those 150 s fell in one, by 4.5%. The first version flapped in one pool, with 125 cutovers, because a step undid the previous one while its old owner was still pinned.

tight-6's expected failure remains. Its first step after the slowdown takes the last free memory, and the remaining moves form a cycle. They would need the throttled node as a buffer.

Liveness seed 331014 then found that an overdue move could take the memory of the cache in use, which a preemption used to free first. It no longer can.

## Left open

- A stream never changes its pipeline by plan. That needs a replay on the other pipeline, and so a pause that a drain must not cause.
- A drained node with the only copy of a cache still gets those layers. It could send the copy now, but all streams would pause for 15 s a layer.

## On an idle machine, memory-reclaim still pauses for minutes

Three runs of 87b1d58f on 18 idle cores, without steal time, beside tight-crash. Tokens were not compared. Release 0.4.0's runs, alternated with them, did not end within their 530 s.

| Share of the ceiling | Before the events | After the first: share, pause | After the second | Preemptions |
| --- | --- | --- | --- | --- |
| 48% | 84% | 10%, **144 s** | 68% | 1 |
| 49% | 86% | 79%, 3.3 s | 10%, **152 s** | 0 |
| 46% | 85% | 10%, **156 s** | 63% | 0 |

One later run, of 4f1f8645 on a busy machine with 4.6% steal time, had no pause over 5 s, and reached 55%: 74% before the events, then 57% and 47%.
It does not show whether the long pause is gone.

So the simulator's 83% and the one real run with a pause of 20 s do not generalize. The runs' logs were not kept. No tight-crash run of that commit ended within the 530 s.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### A lowered memory limit

Memory is freed in the order of what it costs to get back. A worker gets below a lowered limit within 10 s in any case.

| Order | Freed | By | Cost |
| --- | --- | --- | --- |
| 1 | Spare weights and standbys | The planner at once; the worker after 2 s, weights first | A disk read, or a copy |
| 2 | Layers whose new owner is ready | A cutover | None |
| 3 | The weights of owned layers, without their cache | The worker after 8 s | All streams pause until other nodes have those layers |
| 4 | The cache of some streams | Preemption after 6 s, instead of 3: only if no plan has room, or if they are recomputed sooner than its transfers end | Those streams pause until memory is free, and are recomputed in all layers |
| 5 | The cache of owned layers | The worker after 8 s | A replay, unless a standby exists |
