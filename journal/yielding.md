# Giving a desktop back

## Problem

Beside a render, a worker kept its standbys, went on prefetching, and ran a speed probe every few seconds. Its priority
alone left the render 82 to 90% of a core under a service's weight, and 50% where the worker has a session of its own, as in the testbed.
Nothing reacted to a person at the desktop, nothing capped the network, and a schedule had to be copied to every desktop.

Real figures are from one 32-core virtual machine with Linux 7.3, on which simulations at idle priority filled most free time.
`benchmarks/render_beside_worker.py` gives the render's share of its cores, without steal time. It says nothing about caches or memory bandwidth.

## What counts as contention

| Signal | Why it is not enough alone |
| --- | --- |
| The worker is slow | A quota and steal time slow it too, and giving layers away helps nobody then. |
| Other processes' CPU time on its cores | Other workers on one machine count, and so do programs at idle priority, which never delay it. |
| Its threads' time in the run queue | It includes waits for a quota, and for its own threads. Only Linux has it. |

So all must agree: a foreign share over 25%, under 25% idle, waits above a threshold, and no throttled period. The foreign share is a
subtraction, because a container does not see the render's process. The threshold for waits took four attempts. Measured in 1 s, on one core:

| The worker | Beside | Runs, ms | Waits, ms |
| --- | --- | --- | --- |
| Busy | Programs at idle priority | 710 to 890 | 200 to 490 |
| Busy | A render of equal weight | 500 | 1,000 |
| Idle | Programs at idle priority | 14 to 35 | 2 to 23, mostly 6 |
| Idle | That render | 15 to 35 | 14 to 73 |

| Threshold | Result |
| --- | --- |
| 0.3 x run | An idle worker never returned: its wake-ups alone pass it. |
| And 8 ms | It returned, but two healthy workers that shared five cores with their pool yielded by mistake. |
| And a term for other nodes' share | A busy worker on one core still did, since its two threads delay each other. |
| 9 ms + (0.22 + 2 x layerpool's share squared) x run | In use. |

A higher constant ratio was rejected on paper: one thread in its own session gets 80% of a core beside a render on four, and waits only a quarter of its time.
A test spin would separate the cases better, but takes CPU time from the render. On a crowded machine, `LAYERPOOL_YIELD_CPU=false` rules mistakes out; the test suite sets it.

## Who leaves

The worker only reports `is_yielding`. Its leader adds it to the leaving nodes, as it does with an unreliable owner, so the last copy of
a cache is handled as in a drain. The choice is made again five times a second, which also takes the node back when another fails.

| Rule | Result |
| --- | --- |
| Always leave | Not built. Two equal desktops would lose 23% of the optimum, and P5 allows 20% for all losses. |
| Leave at up to 14% of the pool's speed | Three equal desktops kept P5 on real processes: 89.6% of the ceiling, against 87.8% without yielding. Of eight simulated pools, one fell from 88% to 75%. |
| Up to 10%, and a desktop that keeps over 40% of its speed counts with 20% | In use. That pool keeps its desktop. |

The exception is not monotonic: a desktop at half of its speed leaves a pool that one at 30% stays in. The first takes half of its user's machine, and P5 does not cover it.

With only that rule, a desktop that was needed for its speed followed 20 layers' caches although the planner gave it no layer, and the render had 95 to 97%.
With prompt layers and probes it had 83 to 96%. So standbys now leave by a rule of their own, and a yielding worker runs one probe in 30 s.

## The lowest priority: tried, and not used

| Option | Outcome |
| --- | --- |
| Niceness 19 for the worker's autogroup, which an unprivileged process can undo | The render went from 95 to 98.6%, the worker was unreachable within 4 s, and it stayed so or excluded for the remaining 46 s. It held 20 standbys. An empty worker needs 1 to 2.5% of a core, and this weight gives 1.4%. |
| `SCHED_IDLE` or niceness 19 for the compute threads | Not run. It cannot be undone without privileges, and a starved thread that holds the GIL stops the heartbeats. |
| Either, on a desktop that cannot be spared | Not run. Every stream would wait for a stage with 1% of its speed. |

An empty worker already leaves a render on one core about 98.5%, so the priority stays at `nice`. The cost is that a desktop that cannot be spared gives way only by that weight.

## Results

A render in its own session on all cores of one of four equal workers, with 16 streams and layers of 8 MB. Each row is one run, in windows of 2 s.
The runs span the revisions above, and the other workers shared their cores with the load generator.

| The desktop | The render's speed | The worker |
| --- | --- | --- |
| One core, `--no-yield-cpu` | 50% at first; 85 to 98% from 6 s on | Kept 14 standbys, and probed |
| One core, spared | 97.2 to 99.0% from 6 s on | Held nothing after 6 s |
| One core, spared | 97.4 to 99.3% from 4 s on | Held nothing after 4 s, and served again 30 to 40 s after the render |
| Four cores, spared | 98.8 to 100% from 6 s on | Held nothing after 6 s |
| One core, not spared, without layers or standbys | 97.7 to 98.8% from 6 s on | Kept 14 layers' weights |
| One core, not spared, with prompt layers | **94 to 97%** from 6 s on | Kept its standbys; see below |
| Two cores, while other load slowed the other workers | **65 to 69%** | Was needed, and kept 15 layers |
| Every desktop renders | **50 to 53%** | Kept 7 layers; the pool went from 300 to about 155 tokens/s |

In the last three rows the worker has the render's weight, as in the testbed. Under a service it has a ninth of it.
The standbys stayed because the planner's idle cache reserve took all memory that two copies left. It now leaves room while a node yields. On the final code:

| The desktop | The render's speed | The worker |
| --- | --- | --- |
| One core, four workers | 97.0 to 98.6% from 4 s on | Not spared; kept only weights |
| One core, three workers | 97.0 to 98.3% from 6 s on | The same |
| One core, and two other workers that share one core | 96.9 to 98.4% from 8 s on | Not spared; kept 11 layers |
| Two cores, twice | Invalid: other load took part of those cores during the baseline or the render | Held nothing in one; was needed in the other |

A wrong guess: with half of one core, the planner measures 26 to 40% of a worker's speed, not 50%. So the exception for over 40% rarely applies on one core, and the standbys' rule does the work.

`layerpool bench --throttle-method busy`, after the throttle; one run each, without steal time:

| Scenario | Without yielding | With it | Longest pause with it |
| --- | --- | --- | --- |
| `four-equal.toml` | 92.3% of the ceiling | 91.4%, recovered at once | 0.73 s |
| `small-render.toml`, at the 14% rule; the desktop stayed | Not run | 91.3% | 0.36 s |
| `tight-3.toml --scale 32`; the desktop's memory is needed | **70%** | **75%** | 0.53 s |

`tight-3` misses P5 either way, which is the known fault of small, full pools.

Simulated at real size with `benchmarks/yielding_cost.py`, four copies of memory, and the 14% rule; shares of the ceiling in the last minute:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Without yielding | 95% | 108% | 95% | 91% | 88% | 121% | 108% | 95% |
| With it | 101% | 108% | 95% | 91% | **75%** | 110% | 121% | 98% |
| Owns layers until, s | 41 | 0 | 16 | stays | 5 | 76 | 21 | 13 |

With the 10% rule, seed 5 stays, at 93% either way, and seed 31 has 107% against 109%. No pause exceeded 0.9 s.
So at real size the handover is bound by transfers and by the drain's wait for a balanced plan, and takes well over 10 s. Until then only the priority applies.

## The network cap

Lowering only the rate that the transfers are paced by would have left activations, tails and probes unlimited. The cap is instead a queue in front of all
connections, like a slower port, so the rules for slow ports apply unchanged. Bytes on the worker's interface in windows of 5 s, in Mb/s, with a cap of 20; one run each:

| Pool | Before: sent, received | With the cap | Longest token gap |
| --- | --- | --- | --- |
| Two desktops that are both needed | 24, up to 138 | At most 18.3 and 15.4 | 0.64 s |
| Three, with spare memory | Up to 49 and 56 | 19.2 received in the first window. Then it held nothing. | 0.18 s |

## Pause while in use

It is off by default, since an office's pool would have no worker by day. On Linux the state comes from logind's sessions, which a system service can read without
access to a display. The manager's own `IdleHint` was not used, because it also counts login screens and cron jobs.

Under systemd 252 in a container, with the printed unit and a `login` on a pseudo-terminal, input paused the worker, and 8 s of silence or a logout
ended the pause. In the same container `systemd-inhibit --list` showed the block of `keep_awake`. Graphical sessions, macOS and Windows have not been run.

## The pool's limits

They are one key under `control/`, which every coordinator follows, and go to the workers with the list of coordinators. A worker applies the highest revision among its connected
coordinators, so a restore takes effect. It keeps no copy on disk: it holds nothing before it connects, and gets the limits before its first layer.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Yielding

A worker yields once other programs have wanted its cores for 2 s. It then prefetches nothing, and `status` shows it as `yielding`.
If its pipeline can spare it, it hands its layers and standbys over as in a drain, and then only sends heartbeats. It keeps a cache until another
desktop has a copy. It returns 30 s after the last contention. Each time that contention returns within 5 minutes, this delay doubles, up to 16 minutes.

| Contention means all of these | So these are none |
| --- | --- |
| Programs other than layerpool use over a quarter of the cores in the worker's affinity | Other workers or a coordinator on the machine; a hypervisor's steal time |
| Less than a quarter of those cores is idle | A program that leaves half of the cores free |
| On Linux, the worker's threads wait for a core, and no CPU quota stops them | Programs at idle priority; a cgroup's quota |

| The pipeline spares a desktop if | It takes the desktop back if |
| --- | --- |
| The others have memory for the model and 2.5 times the cache that requests need | That falls below 1.75 times, as after another desktop's failure |
| All spared desktops together have at most 10% of its measured speed. A yielding desktop that still has over 40% of its normal speed takes that from its user, and counts with 20%. | That rises above 13% |

A desktop that cannot be spared keeps computing at its `nice` priority, and gets layers in proportion to the speed that is left to it.
It still gives up its standbys if two or more others, which do not yield, have room for two copies of every cache.
If all desktops are busy, the slowest tenth leaves, and the pool runs on what the others' programs leave. None leaves while rebalancing is off.
For a guarantee instead, use a pause.

With layers of 8 MB and three or four equal workers, a render on a desktop's only core had 97.0 to 98.6% of its idle speed from 6 s on. When all desktops rendered,
it had about 50%, since the testbed's workers have the render's weight. These are single runs of `benchmarks/render_beside_worker.py` on a virtual machine with AMD EPYC cores.
With layers of 0.5 to 1.75 GB, the handover took up to 76 s in simulations (`benchmarks/yielding_cost.py`).
