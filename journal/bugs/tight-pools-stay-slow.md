# Small pools with full memory stayed below 80% after a slowdown (fixed in part)

**Found by** an independent review (a model), with `sweep` and on real processes, where the pools of six and seven stayed at 69 to 73%.

**Symptom.** Three random pools with 1.3 copies of memory, `draw_scenario(seed, range(2, 11), 1.3)`, never regained 80% of the new ceiling.
Each figure is the `work_ratio` after the slowdown in one simulated run.

| Variant | Seed 4: 3 nodes, 48 streams | Seed 11: 6 nodes, 3 streams | Seed 2: 7 nodes, 4 streams |
| --- | --- | --- | --- |
| Before the fix | 69% | 76% | 75% |
| The ceiling's placement, fixed by hand | 84% | 79% | |
| The same with `--standby-mode off` | | 89% | |
| Fix 1 | 75% | 82% | 87% |
| Fixes 1 and 2 | 93% | | |

**Cause 1.** The victim must keep layers, and those that it releases leave it with most of the pool's free memory. So it followed 8 of 12,
10 of 19 and 18 of 22 layers as a standby, and downloaded their weights. Both used its CPU quota.

**Fix 1.** A throttled node has no standbys while it is the busiest node and the others cannot hold the model (`find_standby_nodes`).
In a pool of ten, whose other nodes can hold the model, the victim was given 50 second copies, more than its link can follow.
standbys-fill-link.md has the limit on those, with which that run rose from 80 to 91%.

**Cause 2.** In pool 4 the victim kept the last layer, which costs 1.42 times as much as the others. The evaluator scored the plan that moves that layer
0.23 higher, but the search never drew it. Each move changed one route, and a full node has no room for a layer that stays on the other one.
The plan that it found then took the last free memory.

**Fix 2.** While a throttled node decodes, half of the moves change both routes.

**Cost.** Layers whose only standby was the victim have one copy until the slowdown ends, unless another node has room. The crash of such a layer's
owner meanwhile causes a replay. The brief promises the throughput, and no standby.

**Failed attempts.**

1. A throttled decode owner downloads only urgent weights, and no node prefetches: at most 78%.
2. The first of those, with pushes to the victim every 0.8 s: 73, 82 and 82%, where pool 11 had the placement by hand.
3. The long horizon for the target's score changed nothing in pool 4, since the score was right.

**Other simulated pools.** The pool of ten recovered within 46 s in 18 of the seeds 1 to 19, with pauses of at most 2.6 s. Seed 18 scored 71% (below).
Seed 9 preempted only a cancelled request (move-displaces-streams.md).
`sweep` with up to seven nodes missed in none of 24 cases at 1.3 copies, and in one of 12 at 2: pool 42 reached 87%, and needed 89% because it had passed its ceiling before.

**Pools 42 and 7101 keep the promise.** With 4ed424b, pool 42 recovers within 30 s for each of its four victims. Pool 7101, with 1.5 copies and the victim desk-02, has four streams, and its prompts
move the share in generated tokens between 66 and 89% from one 30 s to the next. With the prompts counted by their cost, it has 84% before the slowdown and 82% in the 270 s after it, and recovers in 6 s.
Pool 7106 is cache-reserve-blocks-recovery.md.

**Seed 18 recovers; its run ended too soon.** The score counts a prompt only once it has a first token. At the end, 150 s after the slowdown,
eight prompts had none, two of them with 7,000 and 5,999 tokens, so the last 30 s scored 37%. The same run of e419374, continued for 120 s, recovers after 24 s.
It scores 84% since the slowdown, and 85% from 120 to 240 s after it. The seed takes another course with efdf1f9, and scores 102%. So it has no expected failure.

Its margin is small because the victim kept two prompt layers beside seven or eight decode layers. The cost model predicted that it would be 84 to 88% busy, and it was 99% busy.
That was not changed. The first guess, too many decode layers, was wrong: seed 9 keeps as many, has no prompt layer there, and scores 90%.

**Open: three full nodes on separate machines.** A second reader (a model) found that this pool's test had passed with a favorable seed.
These are the shares of the ceiling in generated tokens, in the last 30 s of one simulated run each:

| Commit | Seed 1 | Seed 7 | Seed 8 |
| --- | --- | --- | --- |
| e419374 | 83% | 58% | 66% |
| 8a224d3, which sends the sequence log at other times | 72% | 58% | 65% |

In seed 1, both commits reach the same plan within 10 s, with one layer on the victim. The first guess, a regression by the log's change, was wrong: the other seeds
missed before it. The test is an expected failure again, with the same limits and all three seeds.

The planner selects the ceiling's layer counts there. The victim spends 27% of its quota on frames and their bytes, which the ceiling leaves out.
With those counts fixed by hand and the victim first, second or last, seed 7 reached 70 to 72% in simulation, and 75 to 81% without standbys. So none of these placements reaches 80%
with standbys on that hardware. Dropping the prompt route, fewer microbatches and rarer probes together raised seeds 7 and 8 from 63 and 68% to 69%.
Without the victim, the other nodes have room for 39,500 entries, and the streams need about 44,000.

**On real processes** (d6c2be8; docs/performance.md has the table). The pools of three and seven desktops recovered in the two runs without steal
time, and not in the third, with 4.7%. The pool of six missed in all three, at 71, 74 and 63%, although it reached 82% in simulation. It was at only 74 to 77%
in the 20 s before the slowdown.

**Cause 3.** The victim's quota limits the pool of six. Its three streams circulated in three microbatches, where two would have cost the victim 30% less time. The scheduler's
timing left out the margin for a throttled node's traffic. It also read the longer gap as latency, and answered that with more microbatches.

**Fix 3.** The timing has that margin, and a long gap adds no microbatch while the bottleneck is throttled (tests/scheduler/test_throttled_budget.py).
throttled-quota-overhead.md has two further uses of the quota. Each figure is one real run, with the six workers on four cores and at most 0.2% steal time:

| Plan after the slowdown | Before the fixes | With those two | With fix 3 too |
| --- | --- | --- | --- |
| Six stages, with four layers on the victim | | 65, 67% | 93%, fixed by hand |
| Six stages, with three layers on the victim | | 87%, fixed by hand | |
| Eight stages, with three layers on the victim | 73% | | 71% |

**Cause 4,** traced by an independent tester (a model). The planner does not prefer eight stages. Only two nodes have room for the victim's layers, and six stages would need full nodes
to exchange layers. The loss came from the scheduler's timing, which selected three microbatches. It omits the waits between several stages of one node. It also applies the throttle to the
victim's latency, although a short job runs at full speed while the quota lasts. With the eight stages and the count fixed by hand, real round trips took 82, 99 and 108 ms with one, two and three microbatches.

**Fix 4.** On a throttled route, the streams share one microbatch if its job fits into one period of the quota and its predicted gap is shorter (`prefers_one_microbatch`, tests/scheduler/test_throttled_budget.py).
With a first version of the fix, the eight stages took 79 ms on real processes, and 101 ms without it. One run with the planner's own plan, of seven stages, reached 85% and recovered after 49 s.
No run has yet shown the final fix with eight stages that the planner selected itself.

**Cost.** If a slowdown is no quota and delays every job, the predicted gap is up to 5% longer than that of several microbatches with their collisions.

**Failed attempt.** The first version applied only if a node had several stages. The victim's six layers then took 117 ms in two microbatches until they had moved.

**Earlier real runs** had only four cores of a busy machine. With the fix, pool 4 moved the last layer and reached 73%, with 21% steal time.
With attempt 2, pool 11 reached 65%, with 7% steal time and six workers on the four cores.

**Open.** Once a move has taken the last free memory, two full nodes cannot exchange layers to gain throughput. So the pool of six gets further stages, where a shift of
all boundaries would need none. The cost model predicts 8% more for the shift (`test_layers_shift_through_full_nodes_after_a_slowdown`, an expected failure).
Three real runs of 4ed424b on an idle machine moved three layers, and reached 76 to 78%, against 73 to 76% before the slowdown. That the further stages explain their whole shortfall is not shown.

**Why real runs of the pool of six stayed at 76 to 78%.** Four pools ran side by side on 32 cores, alternating release 0.4.0 with the new warm-up (7f32409) and eff85b4, which has the
uplinks' cost model and the new order of standbys. One more run of each commit was cut off at 520 s, and has no figures. Tokens were not compared.

| Commit | Steal time | tight-3: share after the render, recovery | tight-6 | tight-7 | tight-10 |
| --- | --- | --- | --- | --- | --- |
| 7f32409 | 12% (1% in tight-10) | 81%, 19 s | **77%**, 109 s | 75%, 127 s | 84%, 28 s |
| 7f32409 | 0% | 90%, 5 s | 89%, 0 s | 86%, 2 s | 90%, 12 s |
| eff85b4 | 0% | 81%, 22 s | 88%, 1 s | 85%, 1 s | 81%, 25 s |
| eff85b4 | 0% | 90%, 5 s | 89%, 0 s | 83%, 11 s | 86%, 16 s |

No pause was over 2.8 s. The same code gives 77 or 89%, with the host's load. With three streams, a token waits for seven hops and their thread wakeups, which a busy host delays and the
simulator takes as constant. That is not the whole explanation: the earlier runs reported at most 0.3% steal time, and their machine was not examined.

**Tests.** `test_throughput_returns_if_the_other_nodes_have_full_memory` in tests/simulation/test_slowdown_limits.py, and tests/planner/test_standby_traffic.py.
`test_throughput_of_three_full_nodes_returns_after_a_slowdown` is the expected failure.

**The three full nodes are now near the limit.** On fb1c866b, the seeds 1, 7 and 8 reach 80, 79 and 83% after the slowdown, and seed 1 does not recover in time. With the planner's changes of
[full-pools-and-joiners.md](../full-pools-and-joiners.md) they reach 76, 83 and 82%, with the same miss. Those changes on fa8d35a3 passed with all three seeds. The expected failure is therefore not strict.

**With the search's time charged,** seed 1 recovers in time and seed 8 does not (70%), so the expected failure is now seed 8. That run reaches its final plan, with one layer on the victim, 6 s after the slowdown, so the search's time is not the cause.
