# A coordinator's death paused a large pool for 12.6 s

Found by `benchmarks/many_workers.py` in 0.3.0, with 300 workers and 5,000 streams on six cores. Living workers were declared failed too.

**Question.** Was it the product, or the lack of cores?

**Runs.** The command of docs/performance.md on an idle machine with 32 cores, of which it used about 12.

| Commit | Longest pause at the kill | Token gap | Lease expiries, failovers, exclusions | Wrong streams |
| --- | --- | --- | --- | --- |
| 81f942c, three runs | 9.09, 8.55, 8.79 s | 2.23 s | None | None |
| e312229, three runs | Lost: a filter on the output dropped that line | | None | None |

The coordinators' cores in docs/performance.md are those of the second row.

**Result.** No bug. The pause is the takeover of about 4.5 s plus two of this workload's token gaps; the guarantees' 3 to 8 s are stated
for small pools. No worker is declared failed when there are enough cores. Nothing was changed.

**HTTPS.** `python -m tests.gateway.measure_throughput 5000 5000 https` admitted 5,000 simultaneous connections in 24.7 s on that
machine (39 s under load, https.md). In two other runs its client exited before all were admitted. A fourth run, on a busy machine,
showed why: a connection was closed before its request was written, which fits the documented 10 s for a connection without a key.
The client reported a 503 for that new request. The handshakes' CPU time is the limit, at twelve times the brief's 400 streams.
