# The load of a coordinator's event loop

## Problem

With 330 workers, four of five coordinators' event loops took 0.84 to 0.98 cores, and one lost its lease
(separate-machines.md). Each coordinator led about four pipelines. Each pipeline's search had a slice of 30 ms in every
tick of 100 ms, and ran at least one step however late the tick was, so four searches could take the whole loop.

## Method

No cluster was available, and 70 real workers need 70 cores. `benchmarks/scenarios/company-64.toml` is one coordinator's
share of company.toml: four pipelines and 1,066 streams. It ran in the simulator, with a profiling timer that sampled the
callbacks of all coordinators every 10 ms of CPU time. That CPU time over the simulated time is the load of one
coordinator that leads all four pipelines. It lacks TLS, HTTP and system calls, so a real loop is busier.

The simulator charges nothing for a search. For the runs with the budget, the measuring script gave the four pipelines one
budget and charged it each step's real CPU time. In the run before, the 30 ms slice did not apply either, which overstates
its peaks. Each figure is from one run, on a machine at a load average of 20 to 36.

## Options

| Option | Result |
| --- | --- |
| Search on a thread | Not built. The loop would wait for the interpreter lock after each system call, and the CPU time stays in one core. |
| Search in a process | Not built. Each search would serialize its snapshot, and the simulator would need a second path. It is the next step if the minimum share proves too small. |
| One slice of 30 ms for the first pipeline that ticks | Not built. Ticks keep their phases, so one pipeline would starve. |
| A token bucket for each pipeline, filled from a common share | Chosen. The share is what other work leaves of 70% of the loop, and at least 10%; it is 10% whenever a tick is 50 ms late. A long step is repaid by ticks without any. A recovering pipeline weighs four times as much. |

## Measurements

| | Before (ba9fd64) | With the budget (2fd9aeb and fb6934d) |
| --- | --- | --- |
| Load, mean and worst 10 s, in cores | 0.71, 1.28 | 0.55, 0.73 |
| Searches, the same | 0.24, 0.65 | 0.12, 0.27 |
| A tick at p99, and the longest | 88 ms, 238 ms | 47 ms, 224 ms |
| From the start to the first plans | 59 s | 88 s |
| Share of the ceiling | 89% | 88% |
| Worst 30 s after the joins, against the 30 s before them | 100% | 102% |
| Longest pause before the coordinator's death | 2.0 s | 2.4 s |
| Longest pause after it | 6.7 s | 6.8 s |
| Pauses above 2.5 s once the new leaders ran | 1,338, up to 3.3 s | none |

The budget costs time to plan: the start took half as long again. The longest tick is not bounded by it, since the search among
the present replicas, for which a failover waits, runs outside it. The last row is the gain of another fix, which this run
found: a new leader took a throttled node for recovered (estimation.md).

A third run had the budget and the annealing search (d69d015), which searched throughout. The load was 0.68 cores, at most 0.76
in 10 s, and a tick took 34 ms at p99. The pauses were 2.4 s and 7.1 s. It reached 86% of the ceiling, and **missed the rule for
joiners**: the worst 30 s had 93.6% of the 30 s before the joins. Two pipelines' token gaps rose by a third or more, one while it
copied layers to its joiners and one after a cutover that predicted a gain of 7%; some owners' links were 84 to 99% busy. This is not
fixed, and it is not known how much of it the budget's slower searches cause.

The rest of the profile is flat: about 0.3 to 0.5 cores, in which no function has a tenth of a core. `Scheduler.refresh_budget` summed
every sequence's cache twice. Summing it once took a refresh of 400 streams from 0.63-0.71 ms to 0.29-0.40 ms in three alternated
runs of a loop, but only from 5.9% to 5.2% of a core in the simulation, whose sequences are probably not in the processor's cache.

## Costly requests

On 92e4259, three requests with 128 choices and a large schema expired the lease twelve times. Masks now run in a process
(db9a332), and each key has a share of the loop (ee0c897). Commit and lease in a process of their own were not built.
`tests/pool/measure_costly_requests.py` ran once on ee0c897 with the report limit, on three cores, beside 400 streams whose
longest gap was 0.15 s before. No lease expired, and the other key got no 429. Tokens were not compared.

| Case | Longest pause | Another key's short request | Memory |
| --- | --- | --- | --- |
| masks | 0.20 s | 0.43 s | 1,108 MB |
| large_schemas | 0.21 s | 0.60 s | 1,325 MB |
| new_schemas | 0.20 s | 0.43 s | 305 MB |
| large_answers | 0.22 s | 0.55 s | 264 MB |
| large_prompts | 0.23 s | 0.45 s | 254 MB |
| large_bodies | 0.36 s | 0.48 s | 311 MB |
| readers | 0.22 s | 0.52 s | 276 MB |

All requests of `penalties`, and most of `large_prompts`, got a 400. Their token ids exceeded the vocabulary; the corrected
cases have not run.

## Many cheap workers

`benchmarks/many_workers.py`, with everything on five cores and the annealing planner of 92e4259; one run each.

| Workers, streams, coordinators | Layers, cost factor | Result |
| --- | --- | --- |
| 100, 1,667, 1 | 80, 2 | 1,119 tokens/s, exact. The coordinator took 0.71 cores, and the workers 3.9. |
| 100, 1,667, 1 | 20, 1.3 | 2,096 tokens/s, exact; longest pause 1.01 s. The coordinator took 0.72 cores. |
| 120, 5,000, 5 | 20, 1.3 | Invalid: missed heartbeats, and a worker raised `KeyError` in `CacheFollower.update_sources`. |
| 300, 5,000, 5 | 20, 4 | Invalid: not all pipelines served within 420 s. No lease expired, but there were over 300 exclusions and over 200 layouts. |

The coordinator's load is the same at both rates, probably because searches fill the loop to `MAX_LOOP_UTILIZATION`. In the second
run, ticks were 50% of the profile's samples, and searches 25%. The failed runs probably lacked CPU time for the workers; that
was not measured. No run reached the kill of a coordinator, so the resume fix of ee0c897 has only unit tests.

### The `KeyError`

A revocation of the prompt route gives the lost layers to their decode owners, so a node could get two prompt stages. The planner's
arrays hold one stage for each node and route, and lost the other one's layers. If that shorter route was the annealing's best start,
it became a plan. Random pools of the planner's tests, each with such a repair, gave one route that ended at layer 16 of 20 in about
50 cases; the run's own plans were not examined. The leader now drops a prompt route that only the repair would scatter.
