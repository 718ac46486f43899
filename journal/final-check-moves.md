# The final check of moves, links, checksums and speculation

A model that wrote none of the product's code listed the promises of the brief and of the documents at b6cd5673, recorded
what clients got while nodes failed under load, and checked the record. The ledger, batches and the store had [another tester](final-check-ledger.md).

```sh
sudo .venv/bin/python -m tests.promises.moves runs/moves --seed 1    # 13 minutes, 5 cores
.venv/bin/python -m tests.promises.moves_simulation --seeds 300 --jobs 5    # only the simulated part
```

## How faults are aimed

Each round starts a procedure on an owner: a drain, a pause, SIGTERM, a lowered memory limit, a render, a throttle, a slow or full link, flipped bits or a kill.
It then waits for a step, and injects a fault into a worker of that step or into the leader. The next fault waits for a later step.

| | Real processes | Virtual time |
| --- | --- | --- |
| Steps | From the logs and the status: a new target, a copy of weights or cache, the first and second cutover, a bad checksum | 28, from the production code: each state of a move, the plan's write, the settlement, the fence, loads, evictions, bad checksums, accepted drafts |
| Faults | One or two: any procedure, a freeze, a partition, a cut link, a killed or frozen draft process | Up to twelve: also reset connections, damaged files, a switch's outage and a cancelled procedure. Up to three stay until the pool has coped. |
| Pools | Five workers with disks too small for the model, default settings, yielding on. Suites: `default`, `tight` (three coordinators), `drafts`, `frames` | 3 to 7 workers with 1.4 to 7 times the model's memory. Half have drafts, and half have copies that take seconds. |

In `frames`, a proxy in front of each node flips, cuts, inserts, drops, repeats, swaps, reflects and replays bytes of single frames and handshakes, and replays whole connections.
`drafts` and `frames` force drafts on the synthetic model. Three pools ran SmolLM2-135M (int8) with the unmodified lookup instead.

## Promises checked

| Area | Rule |
| --- | --- |
| Tokens and epochs | Each token equals the reference, and indexes are consecutive. Each epoch has one partition. Simulated: only current owners' results are committed, and all copies of an entry are equal. |
| Ends | Every admitted stream ends. Service returns within 60 s of a repair. No process exits or logs a traceback, and the idle pool holds no cache. |
| Held faults (simulated) | While the healthy workers hold the model, requests are admitted, tokens stop for at most 60 s, and leaving workers give up their layers. |
| Planned moves | A drain, a render or a throttle alone refuses nothing and pauses no stream for 3 s, also when the `drained` worker is then killed. Simulated: make-before-break, and chains of drains and yields revoke no running stream. |
| Pauses and limits | A pause or SIGTERM ends the computation within 20 s. The resident size stays below the limit, and is below a lowered one after 10 s. |
| Links | A port at a tenth of its rate has a lower estimate after 10 s. Neither that nor another program's traffic excludes the worker. |
| Checksums | Flipped bits change no token, and are reported. A second fault excludes the worker. Simulated: no changed layer stays in memory or reaches a disk, and the exclusion expires. |
| Yielding | A worker beside a busy loop yields within 15 s. |
| Frames | A damaged frame closes its connection, and changes no token. A replayed connection is closed. No sampled name or weights appear as plaintext. |
| Speculation | Tokens and the chosen tokens' log probabilities are exact with penalties, schemas, stop tokens and reused prefixes. Streams continue without the draft process. |

## Results

Five shared cores of a virtual machine, at a load average of 22 to 88 on 32 cores. Workers therefore also yielded without a render.

| Pass | Commits | Real seeds | Pools | Rounds | Tokens | Simulated seeds |
| --- | --- | --- | --- | --- | --- | --- |
| First | b6cd5673 to 34e6f8b2 | 0, 1, 10, 11, 20, 30, 31, 40, 61 to 64, 70, 71, 80, 81 | 16 | 262 | 554,867 | 1,550, and an interrupted sweep |
| Final | 75d2ca69 | 91 to 94 | 4 | 58 | 150,271 | 100 |
| After the last fix; only `drafts`, with three kills of the draft process | 8f5852bb | 95 | 1 | 15 | 28,472 | None |

The last two passes broke no promise. The first pass also ran 400 seeds of `python -m tests.simulation --drafts` from 720000. No token was wrong, no stream was lost, and nothing hung.
A drain alone paused streams for at most 0.5 s. The longest pause under overlapping faults was 22 s, with the only coordinator down.

| Broken promise | State |
| --- | --- |
| [A lost draft process ends its coordinator](bugs/lost-draft-process-stops-coordinator.md) | Fixed in 17dfae98, with a test. Two of those three kills took the fixed path. |
| [The remedy for an outage by faulty memory said to wait](bugs/faulty-memory-outage-remedy.md) | Fixed in 3ba1bf1f, with a test |

The check found each of three planted bugs: no comparison of checksums, one rejected draft entry kept, and a constant nonce.

## Wrong alarms

| Alarm | Cause | Change to the check |
| --- | --- | --- |
| No token for 60 s (seeds 110, 297, 1233) | A needed worker's link had 20 to 50 kB/s, and failed the peer tests of 16 KiB each. The pool refused requests and named that link. | A link under 200 kB/s counts as cut. |
| A connection stayed open, and its worker unreachable for 60 s | The proxy acknowledged and discarded one direction for good. The leader keeps such a suspect connection for 90 s, as documented. | The proxy discards for at most 9 s. |
| A pause of 3.2 s (seed 2247) | Overlapping slowdowns with forced drafts, which P5 did not cover | Chains of planned moves have no slowdown. |
| Refusals without a fault (seeds 1101, 1260) | A needed worker was excluded for faulty memory. | That counts as a fault. |
| SmolLM2's answers ended early | The checker ignored the tokenizer's end tokens. | It uses them, as the reference does. |
| A prompt cache stayed for 2 s (`tests.simulation` seed 710259 at b6cd5673) | Forced plans with `--cutover-mode revoke` fenced without a break. | None |

Those seeds belong to earlier versions of the module. At first, 8 of about 1,200 simulated faults hit a copy in progress, because the small model's copies take milliseconds.
Larger layers and entries raised that to over a third.

## Not checked

- Real sizes, 24 workers, throughput after a slowdown (P5's 80%), and the documented pause of each single crash.
- Several pipelines on real processes; uplinks; `--network-mbit-s`; schedules; the return from yielding and its doubling delay.
- Frames between coordinators, the key update after 64 GiB, and damage through the proxy with limited links.
- A real checkpoint as the draft model, experts, top log probabilities, and the speed of speculation.
- Faults of the cache or the processor, which the documents exclude.

## A repeat on e1ea97a3

Seeds 101 to 104, at a load average of 57 to 81, had no wrong token and no lost stream. One worker logged a traceback: a damaged TLS record arrived together with the end of the handshake, and the failed session
no longer returned its certificate. The listener now ignores a connection that is already closing (`test_a_damaged_record_after_the_handshake_only_ends_the_connection`).
