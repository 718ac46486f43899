# The costs of a gateway with the ledger

**Problem.** A burst of 5,000 admissions took 9 to 15 s with the ledger, against 4 to 8 s in 0.4.0.

**The benchmark was wrong.** Its clock started at the first admitted stream. A gateway parses most of a burst before its first commit returns, so one
build gave 4.3 or 7.4 s, depending on when that was. It now starts with the client, and prints the gateway's CPU time. Single runs on this
shared machine differ by 30%, so each gain below is from two trees that ran at once on the same two cores, three times.

| Change | Gain |
| --- | --- |
| Streams that a leader computes are supervised every 4 s, not twice a second (12% of the profile). The ledger's tick no longer visits every unsaved request (4%), nor each commit every waiter | 2,000 streams of one token a second: 3.05, 3.19 and 3.08 s became 2.63, 2.71 and 2.62 s |
| A thread takes up to 32 admissions of a key's backlog at once, for at most 5 ms. SQLite deletes in one statement | 2,000 admissions: 3.4, 3.6 and 4.0 s became 2.6, 3.2 and 2.5 s |

| Not kept | Result, in two single runs each |
| --- | --- |
| Prepare requests on the event loop | 28 and 31% less CPU time, but a loop delay of up to 747 ms, and text prompts are unbounded. It showed that the thread switches cost more than the work. |
| A GIL switch interval of 1 ms | 9 and 7% less, within the noise |
| One admission thread | No gain |
| No garbage collection | The collections take 1.3 s of 8, and all their objects are alive. A higher threshold only lengthens each pause. |
| Fewer periodic reports | Not built: after the loss of a gateway with its leader, each stream would regenerate more tokens. |

`tests.gateway.measure_throughput 5000 10000` with the new clock, alternated, on two cores of a busy machine, without steal time:

| | Admission of 5,000 | Its CPU time | Steady state | Gateway cores |
| --- | --- | --- | --- | --- |
| 0.4.0 | 15.6, 13.4, 14.4 s | 12.0, 11.2, 11.9 s | 5,181, 5,697, 5,812 tokens/s | 1.0 |
| Now | 12.2, 10.8, 12.3 s | 8.4, 8.2, 8.9 s | 10,000, 10,000, 9,998 tokens/s | 0.80, 0.76, 0.74 |

## What remains

- A token takes 75 µs of the gateway, and about 30% of that is its socket write. A keep-alive comment costs a write too, so a gap above 1 s doubles the writes.
- An admission takes 1.7 ms in a flat profile: aiohttp's connection and request, the collections, and about 10% in the ledger.
- On a real coordinator that leads, runs the ledger and has a gateway (`many_workers.py`: 16 workers, 500 streams, etcd, 690 tokens/s, 0.41 cores), the leader's
  ticks took 26% and its workers' messages 21%. The ledger took about 8% and the etcd client about 12%. The other coordinators took 0.14 cores each, much of it
  requests at fixed rates: lease renewals, watch verifications and the members' polls. The etcd client was not changed.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Throughput

One gateway process streams 10,000 tokens/s to 5,000 connections of 50 keys with 0.7 to 0.8 of a core. The 5,000
requests (1,000 prompt tokens each, SQLite) are admitted 11 to 12 s after the client's start, with 8 to 9 s of the gateway's CPU time. The bundled
client needs 0.6 to 1.0 of a core to read them. These are three runs of the command below on two cores of a busy AMD EPYC virtual machine, over plain HTTP on loopback. The pool
behind the gateway is fake, so a leader's work in the same process comes on top.

```
.venv/bin/python -m tests.gateway.measure_throughput 5000 10000
```
