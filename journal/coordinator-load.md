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
cases ran later, under "Faults of one process".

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

## Faults of one process

| Fault | Before | Now |
| --- | --- | --- |
| The sampler process is frozen | Streams with masks or penalties paused for 22 s | It is replaced after 0.6 s without a heartbeat, CPU time or a runnable state. A busy one keeps 20 s. |
| It is killed three times before its first answer | `generation_failed` | A signal during the start counts against no request. After two losses requests run one at a time, so one that ends the process fails alone. |
| etcd is suspended | With one or two coordinators nothing replaced it, so the quorum was gone | It is replaced after two checks. |

A single kill of the sampler process gave no error on 0ef07aa either. A shorter silence limit alone would kill a process that holds
the interpreter lock while it indexes a vocabulary. A spare process was not built: it costs memory and saves only the start.

The three reproducers of the costly requests pass. Three cases ran again beside 400 streams, once each, on three cores. No lease
expired, and the other key got no 429. The requests of `large_schemas` and `penalties` did not finish within the 25 s.

| Case | Longest pause (0.15 s before) | Another key's short request | Memory |
| --- | --- | --- | --- |
| large_schemas | 0.20 s | 0.51 s | 1,056 MB |
| penalties | 0.24 s | 0.61 s | 262 MB |
| large_prompts | 0.54 s | 0.68 s | 248 MB |

## Why 300 cheap workers did not start

Each row adds its change to those above it. One run each, with five coordinators, all on six cores.

| Change | Result |
| --- | --- |
| None | After about 90 s no pipeline served, and 7 of 18 had been removed. TLS handshakes were 50% of the workers' samples. |
| At most two refused weight connections a second from a worker, after a burst of 20; a pipeline outlasts 10 s of absence | One layout throughout. Handshakes 47%; no pipeline served after 90 s. |
| A sixteenth of the weights, and the any-layer planner of 69e0c2c | Every pipeline got a plan, then 20 to 58 failovers in each 10 s. Handshakes 63%. |
| Constant link rates; 8 or 30 processes for the workers | The same. |
| No TLS between the cheap workers | All 18 served after 31 s, without a failover. |

The first limit was the rig's: a mutual handshake took 11.6 ms of CPU time for both ends (OpenSSL 3.0.19), so two cores make about 170 a
second. Each false failure revokes an epoch, which reconnects every cache follower. It exposed four faults of the product:

- A waiting worker asked up to ten busy peers for each layer twice a second, each over a new connection. The limit's own gain
  was not measured, since the rig stayed saturated.
- Two seconds of late reports removed a pipeline, and its nodes' new downloads delayed further reports.
- With 160 workers, a pipeline was dissolved while link probes ranged from 1 to 329 MB/s; links under a quarter of the median add no
  capacity. A link now counts as slow after 60 s. With constant rates the rig no longer tests that; a unit test does.
- With a stage of 1.7 s, no request was admitted for minutes. A stream that waits 0.25 s gets an extra microbatch, which carries no
  prefill. Slower stages never return two results within that time, so the extra ones never merged. The wait is now at least 1.25
  intervals between results. At ten stages and a gap of 0.8 s that changes nothing.

The benchmark's count of failovers matched no log message before these runs; it is corrected.

## A leader's death

All with the any-layer planner, 20 layers and a tenth of the token cost. One run each, not alternated; all tokens were exact, and no
lease expired. The killed coordinator was the pool's first, which usually leads etcd, so that an election renews its lease.

| Workers, streams, coordinators | Gap | Longest pause | Streams over 8 s | Cores of a coordinator; after the kill |
| --- | --- | --- | --- | --- |
| 150, 3,000, 3 | 1.35 s | 8.68 s | 176 | 0.49 to 0.50; 0.61 to 0.69 |
| The same, with adopted streams in the order of their last tokens, and the search limit below | 1.35 s | 7.57 s | 0 | 0.50 to 0.51; 0.62 to 0.70 |
| 300, 5,000, 5, with a failure timeout of 4 s | 2.7 s; 3.3 s after the kill | 12.57 s | 1,096 | 0.38 to 0.47; 0.51 to 0.57 |
| 4 real workers in two pipelines, 400 streams, 3; prompts of 200 tokens, first token after 56 s at p99 | 0.97 s | 5.50 s | 0 | |

No stream waited for a minute. A pause is the gap in progress, about 4.3 s until the lease ends, 0.5 s for the takeover, and the refill. The
refill lasts one to two gaps, and the new leader served the streams in the order of their resubmission. The sequence log now keeps the order of
the last tokens. There was no control run without the fix of ee0c897, so these runs do not prove that it removed the stragglers.

With the default timeout, 300 workers had dozens of false failures once about 1,000 streams ran: coordinators took 3.0 cores, etcd 0.85, and the
workers the remaining 2.1. 1,000 workers do not fit: their heartbeats alone would take about 4 cores. The rig leaves out TLS and
link limits between workers, long prompts, memory pressure, and the token rate of company.toml, which is over three times higher.

Not built: a lease that the survivors time themselves from a written counter. It would save about 1.1 s if the dead coordinator
leads etcd, but each renewal would wait for a disk.

## Where a coordinator's time goes

Three pipelines, 50 workers, 1,000 streams and 710 tokens/s for each coordinator: 0.49 cores. Shares of the samples:

| Work | Share |
| --- | --- |
| Searches | 12%; 26% while the load changed |
| The rest of the planner on each tick: snapshots, cutover decisions, timings, capacity | 15% |
| Scheduling and commits, of which `refresh_budget` is 6.5 | 11% |
| Sending tokens and keep-alive comments to clients | about 12% |
| Receiving and applying heartbeats | about 7% |
| Supervision, recent tokens, the sequence log and assignments | 10% |

The profile is flat, and a pipeline's ten ticks a second (40%, with the searches) cost more than its tokens. **The first limit is the event loop, at about 0.15
cores for each pipeline**, so 1,000 workers in 62 pipelines would need 1.9 cores on each of five coordinators.

| Option | Result |
| --- | --- |
| Commit and lease in a process of their own | Not built. No costly request expires a lease or adds over 0.4 s. The gateway is about a fifth of the loop, so the leaders would keep 0.4 cores. |
| Searches in a process | Not built. It would remove 0.06 to 0.13 cores. |
| A future instead of an event in `FrameReader`, to avoid `getpid` | Rejected. The profiler gave it 2%, but the call takes 0.3 µs. |
| No second report for the eligibility check or for `LocateWeights` | Done. Its gain is below the noise. |
| Searches fill the loop to 55%, and to 75% for 3 core-seconds | Chosen. It limits the load, and cuts no cost: long searches take longer. |

The target of 0.6 cores holds with five coordinators in this rig, and **not with two survivors of three**, which then lead four or five pipelines each.

## The ledger at 300 workers

`many_workers.py` with the switches of company-floors.toml: 14 pipelines, 5,000 streams, five coordinators, 20 layers, cost factor 2 and 0.3 of the token cost. It had not run since the ledger replaced the gateways' own writes.

| Code | Machine | Runs in which all streams started | Cores of the ledger's coordinator; of the others | After a leader's kill |
| --- | --- | --- | --- | --- |
| 4f452c4f | Idle, 32 cores; 380 s | 0 of 3 | | |
| Running pipelines share 15 ticks a second | The same, alternated | 1 of 3 | 0.95; 0.65 to 0.73, at 5,973 tokens/s | It ran the ledger too: 31 s, 795 streams over 8 s |
| 21fbd221, with the other changes since | Idle; 230 s | 0 of 3 | | |
| f30edf4b: a tenth of the reports, no write for a repeated report, fewer pipelines beside the ledger | The same, alternated | 2 of 3 | 0.90 to 0.93; 0.77 to 0.78, at 5,539 tokens/s | 6.0 s; the ledger survived |
| At most 64 admissions in the write log (a semaphore, replaced before the commit) | Shared with tests | 1 of 1, without a standstill | 0.98; 0.90, at 3,116 tokens/s | 32 s, 1,094 streams over 8 s |

The host withheld up to 940 core-seconds in a run, more often from the older code, so the pairs are not clean. The three changes of f30edf4b were not measured alone.

**The start collapsed.** No request started for 80 s and more, while the leaders' queues were empty. The load sends 625 requests at once. With five members, a commit needs two round trips on a
saturated loop, so only 30 to 50 admissions a second were stored. The client leaves a coordinator after 2.5 s without a status. Each of its retries logged an admission and its deletion, and read the store for the abandoned id.
The log then held more than the 20 s for which a call waits. My first guesses were the rate of the reports and a lost grant; the first was real, but not the cause.

Now an admission writes nothing until fewer than 64 are unstored, so a client that leaves earlier costs no write and no read. A semaphore made the waiting requests sit out a store's outage, so they wait for the commit instead, and share its error.

**0.6 cores are out of reach with local changes.** The profile of four pipelines at 2,111 tokens/s (0.80 cores) was flat: ticks 24% and searches 11%, the workers' results and reports 21%, writes to clients 8%, the ledger and its reports 7%.
Not built: leaders in processes of their own, which would take 55% off the loop and add a relay of about 8%.

Question for 63 machines: with a core for each worker and each coordinator, does company-floors.toml keep 85%, or do these loops limit it?

### company-floors.toml on 63 machines

**Answer: the loops limit it, and the run never left its warm-up.** 8da0ac09 at `--scale 16`, with five or six workers on each 8-core machine, four cores for each coordinator, and HTTPS. Each pair of switches was capped at 62.5 Mb/s, and each machine at 340 Mb/s.
The pool served after 126 s, in 14 pipelines, two on each floor. Both waits for standbys timed out. After about six minutes of the prefill step only 694 streams ran, and I ended the run, at a cost of 136 core-hours.

The coordinators were at 0.76 to 1.0 cores, with at most 0.13 cores of steal time, and leases lapsed. No leader had a queue, while each gateway refused up to 950 requests a minute after the ledger's timeout of 20 s.
Beside the flat profile above, the ledger's coordinator spent 7% on TLS handshakes of retries, and 5% on `plan_pool`.

**The bound on the log was not enough.** My explanation, from the logs and not confirmed: the waiting admissions were served oldest first, so each got its slot just before its timeout, and was abandoned before its commit.
An admission that has waited for 1 s now lets newer ones pass. That has a test, but has not run at this size. The single run of the rehearsal had hidden this, since it needed only 30 admissions a second and no TLS.

What stands in the way: a commit needs several iterations of a full loop, twice with five members. The ledger and the leaders need loops of their own.

## Admission on saturated loops

`benchmarks/admission_burst.py` reproduces the collapse on six cores. It has five real coordinators with etcd, HTTPS, the scenario's 300 keys and its start of 5,000 clients, 625 at a time.
**The saturation is injected:** each iteration of each coordinator's loop sleeps for 50 ms. The length of an iteration on the 63 machines was not measured. Ten cheap workers serve short prompts,
and stop strings bring each record to 3 KB. With real prompts, the rig's five pipelines limited the rate to about 13 new streams a second, which hid the ledger; a higher `MAX_PREFILL_TOKEN_COUNT` did not help.

**The previous fix was not enough:** with it, 9 admissions a second reached a client. There were three causes.

1. A commit takes 11 iterations (0.8 s), and had at most 120 keys, or about 35 admissions.
2. A waiting admission resumed only once the whole log was stored, and the committer had then already taken its next batch.
3. A handshake, the call and the commit together exceeded the client's 2.5 s. So nearly every attempt of the first round over five URLs failed, and cost a handshake, and often an admission and its deletion.
   Of about 870 stored admissions in 40 s, under 400 reached a client. The handshakes also saturated the load generator.

Admissions a second that reached a client in the first 40 s. The rows with three runs were alternated, with seeds 1 to 3. Tests ran on three other cores; steal time was not recorded.

| Code | Admissions/s | Streams after 40 s | Median wait for the first token |
| --- | --- | --- | --- |
| Before | 8.6, 9.8, 9.8 | 331, 179, 103 | 19 to 28 s |
| Commits of 500 keys | 10.6 | 387 | 21 s |
| Also 128 unstored admissions, refilled after each commit | 13.5, 10.8, 12.8 | 487, 403, 471 | 19 to 20 s |
| Only the client's timeouts | 22.0 | 801 | 13 s |
| **All three** | **49.4, 47.6, 46.5** | 1,850, 1,804, 1,757 | 5 s |

One run each, on nine cores:

| Case | Before | After |
| --- | --- | --- |
| Until 95% of the 5,000 streams run | 1,076 after 90 s, with 12,166 connections | 87 s, with 7,717 connections; 40 to 75 new streams a second from the tenth second on |
| 100 ms in each iteration, for 60 s | 3.9 admissions/s, 225 streams | 27.0 admissions/s, 1,527 streams |

Each run compared up to 200 streams with the reference, and all were exact. No lease expired.

- **Commits.** etcd applies `--max-txn-ops` to each path through nested transactions, so `EtcdStore` nests groups of 110 writes. That needs no option on an existing etcd, and was tested on 3.4.23 and 3.5.16.
  The commit is still one conditional revision. `MAX_BATCH_BYTES` is now the limit, at 64 admissions of this size; it stays, for slow links between members.
- **The client.** Each timeout doubles the next one, and the first is three times the previous request's wait for its status, between 2.5 and 10 s. With doubling alone, the ledger stored about 1,400 admissions in the first 20 s,
  for a window of 625 (with real prompts). The cost: after two frozen coordinators, a new request reaches a third after 7.5 s instead of 5 s. Resumes keep their timeouts.

| Not built | Why |
| --- | --- |
| Interim responses (102) as a sign of life | They would also cover a client's first request, but aiohttp's read timeout does not cover a stalled upload, and proxies mishandle them. |
| The committer on a thread with its own loop | It would cut 11 iterations to about 2, but the store's client shares its membership with the main loop. This is the next step for the rate. |
| No pipeline on the ledger's coordinator; no search while admissions wait | The rig's injected load cannot measure either. |

**Still open.** No loop time was saved, so the target of 0.6 cores is still missed, and nothing has run on separate machines. The rig has none of the real loops' long iterations, and did not reproduce their lapsed leases.
Newer admissions pass older ones, so the longest wait was 64 s, and 24 of about 5,250 requests got a 503. A client with a fixed timeout of 2.5 s still collapses the rate (third row).
By the code, periodic saves, which clients of background streams wait for, pause while the log has over 100 transactions, as it has throughout such a burst.
