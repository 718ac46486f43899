# The promise check

## Problem

The simulator runs the production logic, but no sockets, TLS, etcd, disks or memory allocator. `bench`
runs those, but its client repairs streams and its faults are scripted. The promises needed a check
that sees only what a client sees, written from the design and the docs by someone who had not
written the product.

## Design

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| Client | Plain HTTP; every chunk is kept with its response | The bundled client hides a reconnect, and is itself under test. |
| Schedule | Rounds of 1 to 4 overlapping faults, each followed by a recovery deadline of 60 s | With continuous faults a hang cannot be told from an outage, and no fault can be blamed. A round costs about 10 s. |
| Draw | A shuffled list of all kinds, plus random companions | Uniform draws miss the rare kinds in a run of 50. |
| Refusals | Open-loop probes, four a second | A closed loop sends nothing while its streams wait. The first `shrink.toml` had no refusal at all for that reason, and now has bursts. |
| Durability | Resume every admitted request after a restart of all coordinators | A gateway caches requests for five minutes, so a resume without the restart proves nothing. Only a power loss tests fsync. |
| Fencing | A frozen owner wakes and computes wrong values | A stale result of a deterministic layer looks correct. |

## Findings

1. **A worker exceeded its lowered memory limit** (b823190, seed 12): 233 MB after 10 s, against 230 MB.
   The small excess first suggested a runtime allowance that was too low. But the worker had logged no
   eviction, so it believed that the layers were gone. The idle compute thread held its last job in a
   local variable, and with it the whole stage. With 60 MB layers, 4 of 7 limits were broken, by up to
   253 MB; after the fix, 0 of 7.
2. **Error tracebacks after a freeze or a partition** (db9add7, seed 1): uvloop writes to a TLS connection
   that was just reset. Clients were unaffected. That one record is now filtered, so that the rule
   "no traceback" can stay.
3. **A coordinator that was cut off held its clients.** On separate machines the majority served without
   a gap, while 11 streams on the isolated coordinator got keep-alives for the whole partition. No rule
   fired: faults lasted at most 10 s, and recovery was judged after the repair. `--persistent` was added
   for this. An error event would end the streams of plain clients, so the coordinator stops its
   keep-alives instead. Pauses in a 20 s partition: 20.3 to 21.5 s before, 5.2 to 10.6 s after.
4. **That fix was incomplete:** it also stopped keep-alives at once after a restart, before the first
   leader had reported. The audit timed out on 14 resumes. It now counts its 5 s from the layout's arrival.
5. **A leader on a saturated link** (c874e17, seed 62; 20 kB/s for 20 s) stalled the whole pool for 9 s,
   until its lease lapsed, and five streams on it for 19 s. That exceeds the check's 15 s. After the fixes of 3 and 4 the same seed
   gave 18.7 s. Since 777d99c keep-alives stop when the lease has lapsed, and it gives 8.9 and 10.4 s. The first
   runs' options were not recorded; `--kinds slow_link` makes this the second fault of seed 62.
6. **A drain never completed** (bd0bc76, simulation seed 271). Fixed by e78fb16; seeds 0 to 399 then passed.
7. **Workers that never restart outgrew their allowance** (bd0bc76, soak 201). Memory beside the weights rose from
   about 100 to 198 to 213 MB in 30 minutes, and three limits were broken. Workers that restarted stayed at 105 MB,
   which is why no earlier run showed it. With 81c2421 and a7ee5d8 together the same seed ends at 128 to 131 MB.
8. **The healthy end of a stalled hop was excluded twice before the faulty one** (e70737e): 19.0 s with the last
   stage at 20 kB/s (seed 62), and 15.7 s with the first stage cut off from all workers (seed 305). After 168d638
   these faults gave 0.7 s and 1.8 to 4.5 s, but the plans differ between runs. A one-way cut of seed 305 still
   blamed the healthy end twice, and paused streams for 13.4 s.
9. **A restarted coordinator was ready before its etcd member voted** (168d638, seed 305). The next kill removed the
   quorum, and streams paused for 31 s. A rolling restart would do the same. Fixed by 9594536.
10. **Coordinators' memory and etcd's database still rose after 30 minutes**, by 1 to 6 MB and 0.5 MB per
    5 minutes. No rule was broken. `journal/soak.md` has the causes and the fixes.

## Errors of the check itself

Each was corrected without loosening a rule. Seeds 42 and 63, which showed the first and the third, then passed.

| Error | Effect |
| --- | --- |
| A fault's second partition replaced its first | Two coordinators kept a majority, and their 200s and new epoch were reported as broken promises. |
| The no-majority fault chose its worker after the leader had died | It found none, and its rules were skipped silently in about half of the draws. |
| The audit took `stream_stalled` or a broken connection as final | With a stall timeout of 3 s, 48 requests counted as not durable. It now reconnects, and still requires the right token. |

A later review of these corrections, and of one in the simulation:

| Commit | As strict as before? | Change |
| --- | --- | --- |
| 17cdf04; the partitions of 81659f6 | Stricter: faults that were skipped now happen. | None |
| The audit of 81659f6 | No: a premature `stream_stalled` was retried. | It breaks P4 unless the stall timeout has passed. |
| 52188fe | No: a resume could break or fall silent in a healthy pool. | It breaks P2 once all coordinators are ready. |
| 2808d04 | Stricter for workers. But a coordinator's permanent fault also lowered `min_worker_count`, and to 1. | It is lowered only by the absent workers. |

## Runs

| Commit | Runs (seed) | Faults | Result |
| --- | --- | --- | --- |
| db9add7, b823190 | 1, 10 to 13 | 254 | Findings 1 and 2 |
| c374c99 | 20 to 23; SmolLM2-135M (31) | 393 | Clean |
| d83770b | A cache too small for the load (41) | 50 | Clean; pauses of up to 28 s |
| d83770b, 81659f6 | Stall timeout of 3 s (42), twice | 36 | Errors of the check, then clean with 402 explicit errors |
| 32137f4 | 50 to 52, 54 | 241 | Clean, except for the partition error of the check in seed 52, which was not run again |
| c874e17 | Persistent (61, 62) | 20 | Findings 3 and 5 |
| 6193ff6 with the fix of d194e97 | 70, 71, 73, 74; SmolLM2-135M (32) | 312 | Clean. Two starts without that fix were stopped in their first minute, and one in its second. |
| b823190, 17cdf04, and the previous row's | Five machines, SQLite and etcd | 23 power losses, 15 partitions, 10 clock jumps | Tokens and durability clean; findings 2 and 3 in the first |
| 6193ff6 with the fix of d194e97 | Persistent (61, 62) | 20 | 61 is clean, with pauses of up to 7.3 s; 62 repeats finding 5 |
| 09fa59f | 90 to 92, 94; persistent (63) | 67 | Clean. `shrink.toml` refused both bursts and lost no stream. |
| bd0bc76 | Soak, etcd (201) | 442 | Finding 7 |
| a7ee5d8; e70737e | Soak, etcd (201); SQLite (202) | 464; 498 | Clean; finding 10 |
| e70737e | 301 to 303; SmolLM2-135M (304) | 306 | Clean |
| e70737e | Persistent (62 with all kinds, 62 with `slow_link`, 305) | 40 | The first is clean; finding 8 in the others |
| e70737e | Five machines, etcd (306) and SQLite (307) | 9 power losses, 6 partitions | Clean |
| 168d638 | 311, 312; persistent (62 with `slow_link`, 305) | 130; 26 | Clean, except for finding 9 |
| c25e094 | 313 | 46 | Clean |
| 9594536 | 314; SmolLM2-135M (315); persistent (305) | 87; 20 | Clean |

Requests were lost only where the check rolled SQLite's disk back, and only those admitted after the copy.
The last 200 before a refusal came at most 0.83 s after the workers froze or were cut off.

## The check of 4ac9b98

403 random faults on machines of 6 or 8 cores, and 23 on five separate machines, all with warm standbys. All 1,405,083
tokens were exact, and all 20,746 admitted requests resumed after the last fault. Each seed ran once. SmolLM2-135M
ran with `--concurrency 8 --max-output-tokens 100`.

| Seed | Pool | Faults | Tokens | Longest pause | Result |
| --- | --- | --- | --- | --- | --- |
| 401 | etcd, 6 workers | 120 | 206,371 | 18.7 s | Clean |
| 402 | Two pipelines, 8 workers | 100 | 260,226 | 20.4 s | Clean |
| 403 | Persistent | 31 | 339,283 | 10.4 s | Clean |
| 404 | SmolLM2-135M | 50 | 19,148 | 21.0 s | Clean |
| 405 | SQLite | 50 | 81,329 | 14.7 s | Clean |
| 406 | Five machines, etcd, 200 Mbit/s; finally 50 Mbit/s with 1% loss | 9 power losses (4 of all), 6 partitions | 163,373 | 60.9 s | Exit code 1: finding 12 |
| 407 | Five machines, SQLite, SmolLM2-135M, 200 Mbit/s | 5 power losses (2 of all), 3 partitions | 24,914 | 26.3 s | Clean |
| 408 | Persistent, two pipelines, 8 workers | 12 | 219,410 | 10.3 s | Clean |
| 409 | Five coordinators | 40 | 91,029 | 25.7 s | Clean |

11. **The simulation crashes in 99 of seeds 40000 to 40099.** `Connection._set_linux_option` calls `setsockopt` on
    the socket of the simulated transport, which is `None`. No real process logged this error. With a stub socket
    injected for diagnosis, all 100 seeds pass; that is this check's only evidence for the order of a handover (P6).
12. **Seed 406 reported 65 violations of P2,** "a resume broke or fell silent in a healthy pool". The packet loss was
    still active during the audit, and one lost handshake packet exceeds the client's connect timeout of 1 s.
    All 68 broken attempts of 2,550 (2.7%) ended after 1.0 s without a status, and each request then resumed exactly.
    An empty aiohttp server on the same link timed out in 168 of 7,101 (2.4%). The run was not repeated.
13. **Slow links lengthen the pauses.** A power loss of the whole pool paused streams for 26 to 35 s at 200 Mbit/s
    (38 s for two in a row), and for 61 s at 50 Mbit/s. Weight files are written without fsync: in the last case,
    11 of the 16 owners' files were missing or corrupt and were fetched again. Cutting off the leader and two workers
    paused streams for 16.6 s, and a power loss of one machine with a coordinator and a worker for up to 10.0 s.
14. **`small-render.toml` does not confirm P5's throughput.** One run gave 75% of the ceiling in the 60 s after the
    throttle, and 78% before it. The longest pause was 0.7 s.

No run drew a rollback of SQLite or reached the stall timeout. Soaks and clock jumps were not repeated.

### Findings 12 and 14, each run once more on fffb9ae

**Seed 406 exited with 1 again, with 3 violations of P2 instead of 65.** The first run's packet loss during the audit
was a set-up error. The second run had the same 9 power losses and 6 partitions, reconstructed from the logs, and an
unchanged checker. The 1% loss ended after the last recovery and 27 s before the audit; 50 Mbit/s and a delay of 5 ms
each way remained. All 209,361 tokens were exact, all 2,739 admitted requests resumed, and the longest pause was 54.6 s.

The 3 failures in 2,742 attempts were again connect timeouts of 1.0 s. The same coordinator answered 28 to 141 other
resumes during each, and no listen queue overflowed. The probable cause is the rate limiter, which drops packets when
its queue is full: with the pool stopped, 0 of 7,488 TCP connects timed out on the idle link, and 1,106 of 4,325 on the
saturated one. No packets were captured, so this is unproven. Neither history has a retracted, repeated or skipped
token, but seed 406 has no clean run. The audit of `record` needs links without packet loss or a low rate limit.

**`small-render.toml` misses P5's throughput** with `duration_s = 210`, at scale 1 on 8 cores of an AMD EPYC: 75.1% of
the ceiling before the throttle, and 73.3% in the 180 s after it. It never reached 80%. The longest pause was 0.54 s,
and all 72,921 tokens were exact. The cutover came after 1.0 s, to a three-worker plan with 96% of the ceiling. The
limit is the steady state: those workers each used 98 to 100% of a core, but only 82% on the modelled computation.

### A second review of seed 406

The rule is at fault, as far as the histories show. Linux retransmits a SYN after 1 s, so a connect timeout of 1.0 s
fails on one lost packet, before the gateway sees a request. P2 promises no connect latency. What dropped the second
run's three packets remains unknown; the pool and the audit were the only traffic. The rule and the timeout are
unchanged, and seed 406 remains a failed run. `--api-concurrency 0` gives its workload.

### Link probes cause the connect timeouts

The second review was wrong: the rule had found a defect. The rule, its timeout and the seed stay unchanged.

The experiment used 225fb4f (with an unrelated planner change in progress) on six virtual machines of 2 cores: seed 406's
pool, 50 Mbit/s and 5 ms on each machine, BBR, and an MTU of 60,000. The recorder's audit resumed about 200 stored
requests repeatedly, 600 to 900 a second. That is faster than in seed 406, whose gateways had to read them from etcd. The
control was a listener on each gateway's machine that only accepts and closes, with 200 connects a second in all (600
with the pool stopped) and the same timeout of 1 s. Each machine captured TCP headers, and each worker logged the
purpose of its connections. A run took 12 to 18 s. The old and the new probe alternated in one running pool.

| Pool | Audit timeouts | Control timeouts | `TCPSynRetrans` | Probes, MB in about 20 s |
| --- | --- | --- | --- | --- |
| Stopped | No audit | 0 of 7,200 | Not read | 0 |
| Idle | No audit | 0 of 3,600 | 0 | 0 |
| Audit alone, old probe | 20 of 10,976 | 13 of 3,600 | 34 | 47 |
| Audit and light load, old probe | 16, 21, 22 of 35,666 | 1, 2, 5 of 8,400 | 17, 27, 33 | 42, 37, 35 |
| The same, new probe | 0, 0, 0 of 35,607 | 0 of 8,400 | 0 | 6.3, 5.0, 5.6 |
| The same after a power loss, with 137, 48 and 5 MB of weight transfers | 0, 0, 0 of 41,085 | 0 of 8,400 | 0 | 11.5, 6.0, 4.7 |

The captures show 104 failed handshakes. In each, the SYN arrived, the kernel sent a SYN-ACK, and the client never
received it. In the preceding 100 ms that machine had sent 624 to 1,257 kB on a link that carries 625, and the
largest part was always a link probe. `ListenDrops` and the drop counters of all interfaces and qdiscs did not rise;
the rate limiter's own counter is not visible.

Since 32137f4 a probe doubled its download until the transfer took four round trips. At 12 ms that is a burst of 48 to
96 ms, sent three times, and more if load has lengthened the round trip. The margin for jitter now ends at 16 ms, which
is its value on the 4 ms links that it was made for. It stays at least one round trip, which the estimate needs.

The cost is a lower estimate on the slow link, and a wider spread on the fast one. Single probes under load, in MB/s:

| Link | Old probe: median (range), count | New probe |
| --- | --- | --- |
| 6.25 MB/s, 5 ms each way | 4.5 (3.2 to 6.3), 45 | 3.6 (1.4 to 6.2), 53 |
| 25 MB/s, no added delay | 17.2 (3.7 to 23.3), 15 | 16.2 (12.4 to 30.8), 10 |
| 125 MB/s, 5 ms each way | 47.5 (34.9 to 62.3), 19 | 45.3 (23.6 to 91.5), 9 |

Not measured: the effect of these estimates on plans and transfer times; an MTU of 1,500; idle round trips above 16 ms,
where a burst still lasts one or two of them; and a gateway's link that weight uploads saturate (only 19 MB of the
weights came from a gateway's machine). Seed 406 itself has no capture, so that its three timeouts (0.11%, against
0.17% here) had this cause is an inference. Its faults were not repeated in this experiment. A `record` of 30 s without
faults on the same links was clean, with 225 audited requests.

## Responses, requests without streaming, and 429s

Six more clients have their own random generators and their own list in the history. A seed therefore keeps its faults
and its other requests, but the load is higher. A request without streaming gets no keep-alive comments, so it uses TCP
keep-alive instead of a timeout, which would hide a hang. The overload follows the audit, so that its 512 waiting
requests cannot affect the rules for pauses and refusals.

15. **A background response was both cancelled and finished** (fbd91e5, three coordinators, no fault). A cancellation on
    another coordinator near the last token returned `cancelled`; 3 s later two coordinators said `incomplete`, in 6
    of 6 attempts. Random cancellations missed this in seed 501, so the check gained short outputs and two timed
    cancellations.
16. **A finished background response returned to `in_progress`,** with no output, on another coordinator (3 of 3). The
    docs did not exclude that, so the check only counted it at first. a5ce8cf fixes both findings and promises one
    outcome, which is now the rule.

| Commit | Seed | Pool | Faults | New requests admitted | 429s | Violations: first rules; final rules |
| --- | --- | --- | --- | --- | --- | --- |
| fbd91e5 | 501 | etcd, before the timed cancellations | 60 | 110 | 255 | 0; 17 |
| fbd91e5 | 502 | SQLite | 60 | 199 | 255 | 0; 1 |
| fbd91e5 | 510 | `record`, etcd, 15 s | 0 | 32 | 255 | 3; 6 |
| 4c51b77 | 503 | etcd | 60 | 272 | 252 | Final: 0 |
| 4c51b77 | 505 | `soak`, SQLite, 150 s, retention of 60 s | 42 | 116 | 254 | Final: 0 |
| 4c51b77 | 510 | `record`, etcd, 15 s | 0 | 31 | 251 | Final: 0 |

All violations are of the outcome rule. The runs of 4c51b77 also had etcd's `snapshot-count` at 1,000. A first start of
seed 502 was stopped after one fault, without a violation, to add the timed cancellations.

## The check of 15247cf

A model that had written neither the product nor the check listed the promises again, from the design, the README,
`docs/guarantees.md` and `docs/api.md`. Each seed ran once, with warm standbys and unchanged rules, on virtual machines
with AMD EPYC processors. **All eight runs exited with 0.** Tokens are `token_count` plus
`api_token_count`; requests exclude the overload. SmolLM2-135M ran with `--concurrency 8 --max-output-tokens 100`.

| Seed | Command and options | Cores | Faults | Migrations (planned) | Admitted requests | Tokens | Longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 601 | `run --workers 8 --pipelines 2 --fault-count 90` | 8 | 92 | 176 (155) | 3,331 | 250,922 | 23.2 s |
| 602 | `run --persistent --fault-count 20` | 8 | 20 | 58 (42) | 3,454 | 299,210 | 12.5 s |
| 603 | `run --coordinators 1 --fault-count 80` | 6 | 80 | 153 (110) | 2,298 | 140,278 | 14.3 s |
| 604 | `run --fault-count 60`, SmolLM2-135M | 6 | 60 | 108 (87) | 1,852 | 34,399 | 19.4 s |
| 406 | `record --duration-s 490 --api-concurrency 0`, five machines, etcd | 2 each | 9 power losses (4 of all), 6 partitions | 44 (34) | 2,660 | 199,775 | 27.7 s |
| 605 | `record --duration-s 300`, five machines, etcd, SmolLM2-135M, 200 Mbit/s | 2 each | 4 power losses (2 of all), 3 partitions | 31 (27) | 1,972 | 40,235 | 24.5 s |
| 201 | `soak --workers 5` | 4 | 441 | 780 (657) | 10,212 | 561,388 | 13.0 s |
| 201 | `soak --workers 5 --coordinators 1` | 4 | 493 | 820 (680) | 9,445 | 490,353 | 14.8 s |

**Seed 406 has its first clean run:** none of its 2,660 audit resumes broke. It had the second run's faults and link
conditions, whose times were reconstructed from that run's logs to about 1.5 s. The pool recovered sooner from the last
power loss (a pause of 25.4 s), so the audit began 11 s after the packet loss ended, instead of 27 s, and took 7 s instead
of 15. At the second run's rate of 3 in 2,742, one clean audit has a probability of about 5%. The stronger evidence for
the fix remains the experiment with link probes above.

Earlier commits had pauses of 38 s, and of 61 s on 50 Mbit/s links. They missed P5 twice: a recovery took 159 s at real
size with little spare memory, and a stream paused for 4.6 s with two pipelines on 24 desktops.

### The promises

A separate script, which imports nothing from the checker, checked indexes, repeated tokens, `Retry-After` and the logs
again. It also read the logs of the separate machines, which `record` does not.

| Promise | Evidence |
| --- | --- |
| P1, text and results | No wrong token. The command `layerpool reference` also matched 109,168 tokens of seed 603, and 5,218 of seed 604. |
| P2 | No token was retracted, repeated or skipped. Outside the soaks, 15,550 of 15,567 admitted requests resumed after the last fault. The other 17 were admitted after the copy in a rollback of SQLite, and got the documented 404. Two losses of a majority's disks lost no request. |
| P3 | Every observed epoch had one complete partition. Two stale owners with wrong values changed no token, and no epoch began in the two `no_majority` faults. |
| P4 | No stream stayed open. In seven losses of memory, the last admitted request was sent at most 0.65 s after the loss. Every 429 and 503 had `Retry-After`. |
| P5, pauses only | At most 0.41 s in three `planned_throttle` faults |
| P6 | No gap above 0.2 s in four `planned_drain` faults. Simulation seeds 60000 to 60099, which check the order of a handover, all passed. |
| Memory | No limit was exceeded at a recovery, or 10 s after it was lowered. In the soaks a worker used at most 249 of 354 MB. |
| Recovery, responses, outcomes, keys | No violation |
| Overload | Each of the seven overloads got 212 to 256 refusals with 429. See finding 17. |
| Expiry | At a retention of 240 s, the audits found requests that had been idle for up to 305 s, and none was gone before 297 s. |
| Logs | No traceback, error record, prompt text or API key |

17. **The check's queue limit is too high with several pipelines.** `check_queue_limit` counts every pipeline id in the
    history. Seed 601 replaced pipelines six times, so it allowed 4,096 waiting requests of one key instead of 1,024.
    The history has at most 997, so the promise held. The rule was not changed.
18. **Two figures of the docs were exceeded slightly.** A 503 without a majority took 5.0 s in the `no_majority` faults,
    but up to 6.5 s when the answering coordinator was itself cut off or frozen (seeds 601 and 604). A frozen coordinator
    paused a stream for 10.3 s, against "up to 10 s" (seed 602).
19. **A lowered memory limit alone paused streams for 5.0 s** (etcd soak, at 956 s). The limit left no memory for layers.
    The worker evicted its four layers after 7.5 s, before a planned move had replaced it, and the leader then replanned.
    No promise limits this pause.
20. **etcd restarted on the two coordinators that the soak never kills** (at 1,316 s). One coordinator was killed while
    another's link carried 20 kB/s, so the members recovered from the newest log. Streams paused for 8.7 s. Both
    coordinators' memory rose by 2 to 3.5 MB at that moment and stayed higher. The soak therefore has only 22 minutes of
    one etcd process, and one recovery cannot show whether each one adds memory.

### Resources

Medians of each 5 minutes, for one worker and one coordinator that never restarted. The store is etcd unless a row
names SQLite. At the default retention of 60 minutes, the store grows for at least that long.

| Quantity | 5 min | 10 | 15 | 20 | 25 | 30 | Trend |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A worker's memory beside its weights, MB | 102 | 105 | 105 | 105 | 106 | 105 | Level; the allowance is 200 |
| A coordinator's memory with etcd, MB | 104.0 | 106.7 | 108.0 | 108.0 | 111.2 | 111.3 | Level, with one step when etcd recovered from a lost quorum in minute 22 |
| A coordinator's memory with SQLite, MB | 109.5 | 115.1 | 115.5 | 115.8 | 116.5 | 116.6 | Rises by 1.5 in the last 20 minutes |
| etcd's own memory, MB | 72 | 96 | 105 | 106 | 77 | 97 | Not established: that recovery restarted it. The peak was 118. |
| A worker's file descriptors | 22 | 22 | 21 | 20 | 22 | 21 | Level |
| A coordinator's file descriptors | 54 | 53 | 59 | 55 | 57 | 56 | Level |
| A worker's disk, MB | 200 | 260 | 300 | 320 | 320 | 320 | Level at the model's size |
| A coordinator's disk, MB | 130 | 135 | 136 | 136 | 136 | 137 | Follows etcd's database |
| etcd's database, MB | 1.9 | 6.6 | 8.1 | 8.1 | 8.1 | 9.1 | One more step after three level periods; the file never shrinks |
| SQLite's files, MB | 4.8 | 6.7 | 6.7 | 6.8 | 6.8 | 7.0 | Rises by 0.25 in the last 20 minutes |

Workers' memory, all file descriptors and workers' disks level off. Coordinators
with etcd are level before and after finding 20. From the second period to the last, the SQLite coordinator gained
1.5 MB and its store 0.25 MB. etcd's database stayed at 8.1 MB for three periods, and then grew to 9.1 MB. Thirty minutes
do not show that these three are bounded.

`non_weight_mb` exceeds 200 in 241 of 8,604 samples. It subtracts the layers that the status assigns, not those in memory,
and resident memory never exceeded 249 MB. Use its medians only.

The docs had these figures before. The soaks were those of a7ee5d8 (etcd: 822 migrations, 368,978 tokens) and e70737e
(SQLite: 813 migrations, 429,527 tokens), without the six clients for responses. The one-machine runs of 4ac9b98 had
1,216,796 tokens, and those of 4c51b77 had 238,986.

| Quantity | 5 min | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| A worker's memory beside its weights, MB | 110 | 123 | 121 | 125 | 125 | 131 |
| A coordinator's memory with etcd, MB | 116 | 119 | 125 | 125 | 126 | 128 |
| A coordinator's memory with SQLite, MB | 118 | 123 | 126 | 127 | 130 | 136 |
| A worker's file descriptors | 23 | 21 | 22 | 21 | 21 | 22 |
| A coordinator's file descriptors | 52 | 55 | 55 | 57 | 53 | 53 |
| A worker's disk, MB | 240 | 320 | 320 | 320 | 320 | 320 |
| SQLite's files, MB | 4.7 | 6.3 | 6.5 | 6.5 | 6.5 | 6.5 |
| etcd's database, MB | 1.6 | 4.4 | 5.7 | 6.3 | 6.8 | 7.4 |

### Promises that these runs do not cover

In addition to the list below:

- `stream_stalled` after the stall timeout, and a resume after it: no stream waited that long.
- Clock jumps, five coordinators, and SQLite under a power loss. Earlier commits had runs with them.
- A cache that is too small for the load; preemptions were not counted.
- In a soak, the durability of requests that expired before the audit, which were 86% of them.
- The bundled client and the SDKs, backup and restore, the 400, 403 and 410 answers, the size limits, slow readers,
  usage counts, and the 2 s in which a revocation takes effect.
- The README's performance figures, and any pool above eight workers.

## The check of 0.2.0

A model that had written neither the product nor the check listed the promises again, from the design, the README and
the docs. It added these clients and rules, which are off by default so that earlier seeds keep their requests:

| Promise | Evidence |
| --- | --- |
| A reused prefix changes no token | Conversations of token ids, with penalties, edits and one system prompt for four keys, against the reference |
| No reuse across keys | A second key sends some prompts again, at the same time or afterwards. `cached_tokens` may count only blocks that another request of the same key or group contained. |
| Prefixes are reused at all | In the idle pool, a repeated prompt has exactly its whole blocks as `cached_tokens`, and another key's has 0. |
| A schema holds through faults | Three schemas, one recursive; tokens against the reference, and finished answers against `jsonschema` |
| 429s | Bursts of one key into a short queue, and a key with a concurrency limit that must be free again at the end |
| Both routes | Each is one complete partition in each epoch. Faults select the prompt route's owners too. |
| An upgrade loses nothing | `tests.promises.upgrade`, with the release's own commands and its `reference` |

One rule changed before its first run with bursts: a stream in a pause above 1 s now counts as waiting when a 429 is
judged, because the status counts replays as waiting.

All runs were on one machine of 32 cores with a load average of 20 to 48, pinned to cores that other programs used too.
The pauses are therefore longer than on a quiet machine. Each seed ran once. `F` is
`--conversation-concurrency 8 --schema-concurrency 3`, and `G` the same with 6 and 2. Tokens are `token_count` plus
`api_token_count`.

| Commit | Seed | Options | Cores | Faults | Tokens | Reused prompt tokens | Longest pause | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before b6c34bb | 700 | SQLite, 5 workers, bursts; a trial of the new clients | 2 | 7 | 2,793 | 736 | 8.2 s | Clean |
| 3fd8cc8 | 701 | `F --concurrency 24`, all kinds | 6 | 45 | 77,159 | 77,024 | 18.3 s | Clean; 49 preemptions |
| 3fd8cc8 | 702 | `F --workers 4 --coordinators 1 --cache-bytes-per-token 2048 --concurrency 40`, 8 kinds | 2 | 18 | 77,202 | 12,288 | 16.1 s | Clean; 3 preemptions |
| 53b733b | 703 | `F --workers 10 --coordinators 5 --concurrency 16 --burst-size 160 --max-waiting-requests 96`, 16 kinds | 6 | 31 | 38,763 | 19,616 | 50.1 s | Clean; 610 429s during faults; finding 22 |
| 5965688, landed as b425852 | 704 | `F --concurrency 24 --memory-share 0.8 --prompt-route-timeout-s 15`, 10 kinds | 6 | 24, 16 on both routes | 107,939 | 137,376 | 9.9 s | Clean; two throttles to 30% for 25 s paused streams for at most 0.4 s |
| 53b733b, with the check of b425852 | 705 | `G --workers 5 --coordinators 1 --cache-bytes-per-token 4096 --max-output-tokens 600` | 2 | 0 | 19,914 | 1,152 | 25.9 s | Exit code 1: finding 23 |
| bccc4a7 | 711 | `soak G --workers 5 --concurrency 16 --memory-share 0.6 --duration-s 660 --retention-s 120` | 4 | 145 | 116,170 | 103,808 | 23.9 s | Clean |
| c049d5c | 712 | `G --workers 9 --coordinators 5 --concurrency 12 --burst-size 120 --max-waiting-requests 64`, 8 kinds | 4 | 14, 4 on both routes | 14,001 | 3,808 | 24.2 s | Clean; 592 429s during faults |
| c049d5c | 713 | `G --workers 5 --concurrency 16 --memory-share 0.8 --prompt-route-timeout-s 8`, 6 kinds | 4 | 11, 6 on both routes | 56,990 | 61,760 | 10.6 s | Clean; a throttle to 30% for 25 s paused streams for at most 0.2 s; 21 preemptions |

| Commit | Upgrade from 0.1.0 | Result |
| --- | --- | --- |
| Before b6c34bb | Three coordinators, synthetic model | Nothing lost. Exit code 1 by an error of the check: it searched the refusal of an old worker for the word "version". It now requires the worker's name and both version numbers. |
| 3fd8cc8 | SQLite, SmolLM2-135M | Clean. Two earlier starts failed on a stale build of the kernel library in the checkout. |
| bccc4a7 | Three coordinators, synthetic model | Clean. An earlier start was stopped to free its cores. |

Each upgrade had 12 streams open at the stop, four earlier ones, a response, a revoked key, a drained and a paused worker,
and a backup, which the new release then restored.

21. **A key exceeded its concurrency limit with `n`** (5965688). `n: 3` passed a limit of 2, because the admission reserved one
    request whatever the number of choices. A manual test of `docs/api.md` found it. Fixed by df1920d.
22. **The pool stayed `loading` for 34 s with all workers connected** (seed 703), after 8 of 10 had been cut off for 6 s. A layer
    takes 0.4 s to copy, and neither the leader nor a worker logged anything. No rule was broken: the recovery took 44 s of the
    allowed 60. Simulations of that pool did not reproduce it while all nodes timed out together, or with warm standbys
    (135 runs). With the timeouts 0.4 s apart and no standbys, 3 of 40 runs stalled for 23 to 25 s, and 4 more for 3.5 to 8 s.
    The first timeouts started the 4 s for which owners keep their layers, and it ran out during the partition. The first
    target after it, for three nodes, then made owners drop layers. The next target's weights had no memory beside the only
    copies of other layers, and the planner waited `loading_timeout_s` (20 s) for transfers that could not start.
    Now it waits 4 s unless some weights can load; that alone shortened the three stalls to 4 to 8.5 s. And each node that
    returns restarts the owners' 4 s: with both changes, the longest stall of the 40 runs is 0.25 s. The real run was not repeated.
23. **Seed 705 broke the recovery rule before its first fault:** a request had no token for 60 s. The cache held 4,492 tokens for
    50 clients, so requests queued for up to 90 s. All ended normally, with exact tokens, and no promise limits a wait in the
    queue. The load was too high for the rule; the run was not repeated.

The soak's medians, for the first of the workers and of the coordinators, which never restarted:

| Quantity | To 2 min | 4 | 6 | 7 | 9 | 11 |
| --- | --- | --- | --- | --- | --- | --- |
| A worker's resident memory, MB (limit 392; the peak of all was 305) | 256 | 252 | 256 | 272 | 261 | 264 |
| A coordinator's memory, MB | 115.5 | 118.5 | 119.1 | 119.3 | 120.0 | 120.6 |
| Its etcd's memory, MB | 69 | 87 | 102 | 113 | 114 | 118 |
| A worker's file descriptors | 22 | 27 | 23 | 22 | 21 | 22 |
| A coordinator's file descriptors | 53 | 57 | 54 | 55 | 59 | 56 |
| A worker's disk, MB | 180 | 200 | 160 | 160 | 160 | 160 |
| etcd's database, MB | 2.0 | 5.5 | 8.8 | 10.9 | 11.8 | 11.8 |

Eleven minutes do not show that a coordinator's and etcd's memory are bounded.

These runs left out separate machines, power losses, clock jumps, several pipelines, `--persistent`, P5's throughput,
HTTPS, the upgrade of service units, and a real checkpoint under faults. Tool calls, `n` and `logprobs` had one manual
resume each after a coordinator's kill, with identical chunks. All runs together counted only 78 preemptions.

## The check after the annealing search and the replay plan

A model that had written neither the product nor the check compared the rules with the design and the docs again. It added:

| Promise | Evidence |
| --- | --- |
| A resume waits for its key's concurrency limit | In the idle pool, six resumes of a key with a limit of 3 start at once, on all coordinators. In seed 801 three began within 0.4 s, and three after 10.4 to 10.7 s. |
| A replay changes no token | `lost_cache` kills every holder of one layer's cache. |
| A prompt layer moves with its weights alone | `prompt_drain` and `kill_prompt_owner`; `prompt_move_faults` counts the faults during which the prompt route's stages changed. |

Each seed ran once, on four cores of a machine of 32 with a load average of 34 to 57. `G` and the tokens are as above. The runs
of b70ffef had the check of 71d8dbd.

| Commit | Seed | Options | Faults (on both routes; moving prompt layers) | Tokens | Reused prompt tokens | Preemptions | Longest pause | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b70ffef | 801 | `G --workers 10 --coordinators 5 --concurrency 12 --burst-size 120 --max-waiting-requests 64` | 24 (3; 1) | 25,869 | 13,536 | 17 | 39.2 s | Exit code 1: finding 24 |
| b70ffef | 802 | `G --workers 9 --pipelines 2 --memory-share 0.6 --concurrency 16` | 25 (13; 0) | 33,761 | 25,248 | 0 | 25.6 s | Clean |
| b70ffef | 803 | `G --concurrency 16 --memory-share 0.8 --prompt-route-timeout-s 8`, 9 kinds | 22 (17; 4) | 49,493 | 53,952 | 0 | 9.4 s | Clean; `lost_cache` paused streams for 8.2 and 7.7 s |
| b70ffef | 804 | `G --coordinators 1 --concurrency 28 --cache-bytes-per-token 2048 --memory-share 0.6 --burst-size 20`, 7 kinds | 14 (0; 0) | 26,570 | 13,216 | 49 | 28.5 s | Clean |
| 02f55a3 | 805 | `G --workers 8 --coordinators 1 --concurrency 16 --memory-share 0.9 --prompt-route-timeout-s 15`, 4 kinds | 18 (6; 2) | 104,573 | 144,128 | 0 | 1.5 s | Clean |
| 02f55a3 | 806 | `soak G --workers 5 --concurrency 16 --memory-share 0.7 --duration-s 600 --retention-s 120` | 148 (46; 7) | 159,864 | 186,336 | 42 | 16.1 s | Clean |
| 2054c55 | 807 | `--conversation-concurrency 10 --schema-concurrency 2 --workers 8 --coordinators 1 --concurrency 24 --max-output-tokens 120 --memory-share 0.8 --prompt-route-timeout-s 12`, 2 kinds | 16 (8; 1) | 96,643 | 157,888 | 0 | 0.9 s | Clean |
| 2054c55 | 808 | `G --concurrency 16 --memory-share 0.7 --prompt-route-timeout-s 5 --persistent` | 7 (7; 1) | 71,174 | 63,520 | 0 | 10.9 s | Clean |

24. **Requests were refused during a throttle** (seed 801): 18 got 429 `pool_overloaded` in its first 2.1 s. In the second before it,
    all 120 requests of one key's burst had been admitted, over five coordinators, so 119 requests waited in a queue of 64.
    A coordinator limits a key's share only among its own requests, and learns of the others' from the leader's next report.
    The throttle did not cause the refusals, but one key did exclude the others. Neither the rule nor the router was changed,
    and the run was not repeated; `docs/configuration.md` now states the limit.
25. **A drain seldom moves prompt layers in these pools.** No drain of seeds 803 and 805 did, which is why `prompt_drain` was added.
    In seed 807 one of 12 did. The others began with one route, or the planner removed the prompt route.
26. **Plans change often on shared cores.** Seed 803 had eight cutovers in the 22 s after its last fault.
27. **The longest pauses of seed 801 were resumes of the key with a concurrency limit,** 39 s after a restart of the whole pool.
    No other stream paused for 30 s in that fault.

In the soak, a worker that never restarted stayed at 257 to 269 MB and 23 or 24 file descriptors. The two coordinators that never restarted
went from 122 to 124 MB and from 118 to 129 MB, and their etcd members from 69 and 67 MB to 132 and 125 MB. The second one's file descriptors went from 53
to 81, and back to 74. etcd's database was level at 15 MB for the second half. Ten minutes do not show that these are bounded.

These runs left out separate machines, power losses, clock jumps, P5's throughput, the upgrade, a real checkpoint, and a prompt above the
pool's memory. A client cannot see whether a former prompt owner keeps its cache until the new one has it; the simulation's invariant
requires only that some live owner has it.

## Any layer on any node (21631d8)

One machine with 14 cores, before decodes could preempt a chunk. No rule broke in 132 faults and 470,527 tokens. The aimed faults were scratch code, and are not in the repository.

| Seed, workers | Aimed at | Faults | Tokens | Longest pause |
| --- | --- | --- | --- | --- |
| 9205, 6 | `--fault-count 40` | 41 | 75,149 | 16.2 s, at a restart of the pool |
| 31701, 7 | Nodes with several stages, a standby's failure in a failover, returning frozen nodes, drains | 18 | 74,309 | 8.7 s |
| 31702, 6 | Prompt owners, with `--memory-share 0.8` | 14 | 92,268 | 1.5 s |
| 31703, 5 | Single processes of a coordinator | 10 | 29,703 | 5.4 s |
| 31704, 5 | `--cache-bytes-per-token 2048` | 31 | 88,123 | 24.7 s, at a restart of the pool. A drain paused for 1.8 s with 150 preemptions; not traced. |
| 31705, 6 | Layers of 80 MB, with `--memory-share 0.4` | 12 | 30,602 | 14.6 s, after two overlapping kills |
| 31706, 6 | `--persistent` | 6 | 80,373 | 10.3 s |

No run proved that a standby was reading its weights when it failed.

## Preemption (c2133e2)

| Seed, workers | Aimed at | Faults | Tokens | Longest pause | Broken rules |
| --- | --- | --- | --- | --- | --- |
| 55101, 5 | Random faults, three coordinators | 19 | 26,785 | 14.0 s | None |
| 55102, 4 | Owners of both routes, with prompts of up to 5,000 tokens | 10 | 34,296 | 15.5 s | None |
| 55104, 4 | The same without standbys | 4 | 12,951 | 3.9 s | None |
| 55103, 3 | SmolLM2-135M; run by the change's author | 5 | 24,507 | 9.3 s | 133, then 1 |

In the last run no token was wrong. 132 violations were the checker's: a random prompt ended inside a character, the output completed it, and the
checker decoded without the prompt. With that corrected, the same history has one: a drain did not end in 60 s. That pool had no room for the loss of another, smaller
owner either, so the drain was probably impossible. It was not run again.

2,999 of 3,000 simulation seeds passed on 11d3c1f. In seed 2175 a worker had not reconnected when the rule expected it, and still held a prompt cache.

## Not covered

- Throughput after a throttle (P5), and the order of a handover (P6): a client cannot see the latter.
- The end of a revoked key's open streams.
- The pause limits and the 1 s refusal deadline for responses and requests without streaming.
- A repeated token counts as progress in a recovery, so a pause can also be attributed to the next fault.
- Soaks longer than 30 minutes, or at the default retention. The product has no option for the retention, so the
  soak replaces the constant in each coordinator.
- An external etcd, `--lost-coordinator`, and an empty disk under SQLite.
- A suspended machine, and clocks that drift instead of jumping.
- `record` cannot know when external faults happen, so it checks neither refusals nor memory.

## Seeds 705 and 801 again (0.4.0)

The rules and faults have changed since, so the seeds give other events.

| Commit | Seed | Cores | Result |
| --- | --- | --- | --- |
| 7725f63 | 705 | 4 | As in finding 23: the recovery rule failed before the first fault. No other rule failed. |
| e419374 | 801 | 8 | 24 faults and 39,466 tokens. No false 429 and no broken resume. One key's usage lacked 19 of 868 received tokens. |

In seed 705 one key had 295 requests, which waited 46 s at the median and 96 s at most for their first token. The reported request waited
77 s and completed. The rule counts a queued request as a stream that does not advance, and this load keeps the queue that long. No promise
bounds a wait in the queue below the stall timeout, so this is no bug of the product. The rule was not changed.

The usage of seed 801 has [a fix](bugs/sequence-log-loses-usage.md). The stream ran on the leader, which was killed and lost its disk 0.8 s after a cutover. Its successor should
have counted the last 4.3 s from the workers' sequence log. It took over within 33 ms.

## Seeds 801, 705 and 55103, traced

**Seed 801** broke two rules on 3cfee4e. Both were bugs of the product: [a false 429](bugs/one-key-fills-the-queue.md), and
[a coordinator that stayed unready](bugs/etcd-member-never-catches-up.md).

**Seed 55103.** Its options were not recorded, except for three workers and SmolLM2-135M. That model needs 373 MB with the cache of one context, and two
workers have 313 MB at the default `--memory-share`. A drain is impossible below a share of 0.57. The check expected every planned drain to end. Where the
other workers' total memory is too small, it now requires `drain_blocked` within 10 s, and for the next 20 s. This run broke no rule; its longest pause was 0.6 s:

```sh
python -m tests.promises run DIR --seed 55103 --workers 3 --coordinators 1 --model SMOLLM2 --kinds planned_drain --fault-count 2 \
  --concurrency 4 --text-concurrency 1 --api-concurrency 0 --no-accounting --max-output-tokens 60
```

**Seed 705.** The recovery rule gave a queued request 60 s for its first token, although preempted streams go before it by design. For a request without a
token, the 60 s now restart when a request from before the repair ends while requests wait and over half of the cache is in use. Those requests are finite, so
a lost request is still found. Streams with a token, new requests and coordinators keep their 60 s. `tests/promises/test_driver.py` has the cases.

| Attempt | Result |
| --- | --- |
| Restart the 60 s when a queued request gets its first token | Failed twice. In the run that had its cores to itself, preempted streams took all freed cache for 66 s, with pauses of up to 53 s. |
| The present rule, beside other tests on the same 4 cores | Failed after 239 s. The whole pool then generated under 50 tokens in some periods of 20 s, and preempted streams paused for up to 271 s. |
| The present rule, alone on 4 cores, with `--fault-count 1` | No rule broke: 53,107 tokens and 73 justified 429s. The recoveries took 261 and 174 s. One stream paused for 148 s beside 176 preemptions; that pause is not traced. |
| The scheduler alone under a similar load, at 20 tokens a second, 4 seeds | The busy key got half of the tokens, and the longest pause was 22 to 40 s. |

The failed run of the present rule also filled one key's half of the queue, and the overload rule counted 511 of the 512 requests. The history lacked the
deleting client's request, and a polled background response counted once for each recent poll. Each now counts once while it waits.

**Review of these rules.** An independent reviewer (a model) accepted the drain and overload rules, but found the recovery rule less strict than before: in
any run, a request that a fault had delayed before its first token could pass the 60 s. The extension now applies only if the same load has exceeded the 60 s
before the first fault, as in seed 705. All other runs, and `record`, have the earlier rule. Seed 705 was not run again after this change.

The extension was later removed, since it was weaker than the guarantee. [The pause of 148 s](bugs/preempted-stream-starves.md) is traced.

## Kills during admissions

The check allowed any charge for a request without a status, had one reader for each stream, never closed a resume, and met an admission only by chance.
An independent tester (a model) added those cases, and a last request of each key that shows a leaked reservation or slot. The runs had three coordinators and
two workers on two cores, with a small synthetic model.

| Commit | Seeds | Faults | Result |
| --- | --- | --- | --- |
| e6622a48, before [pending ids](pending-ids.md) | 90000 | 3 | 11 of 25 streams and background responses without a status were charged output. |
| ae497ef0, with a draft of these clients | 91001 to 91005 | 43, of which 25 during admissions | No broken rule; 507 keys probed |
| ae497ef0 and `reservation_recorder.py` | 91006 | 8, of which 6 during admissions | No broken rule |

In the five seeds, 56 background responses got a status line. For 28 of them the kill came before the body, and 14 of those ran. That is the window that
pending ids leave; the kills are aimed at it.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### The check

`tests/promises` records every status and chunk with a plain HTTP client, while it injects random
faults into real processes. Up to four faults overlap. It exits with 1 if a rule is broken.

```sh
sudo .venv/bin/python -m tests.promises run runs/check --seed 1 --fault-count 200   # 20 minutes, 8 cores
sudo .venv/bin/python -m tests.promises run runs/held --persistent --fault-count 20
sudo .venv/bin/python -m tests.promises soak runs/soak --seed 201 --workers 5      # 30 minutes, 4 cores
.venv/bin/python -m tests.promises record runs/site --cluster cluster.json --model MODEL --duration-s 300
.venv/bin/python -m tests.promises.upgrade runs/upgrade --release RELEASE/bin/layerpool
```

| Command | Does |
| --- | --- |
| `run` | Starts a local pool. `--workers`, `--coordinators`, `--pipelines`, `--standby-mode`, `--cutover-mode` and `--model` shape it; `--kinds` selects faults. Without root there are no link faults, duplicate names or full disks. The seed fixes the faults and the requests; the targets depend on the pool's state. |
| `run --persistent` | Holds one fault at a time for 20 s. |
| `soak` | Injects faults for 30 minutes, and samples memory, file descriptors and disks. It kills only two workers and one coordinator, because a restart hides a leak. It shortens the retention of requests to 4 minutes. |
| `record` | Loads a running pool, whose faults you cause. `cluster.json` needs `model`, `model_path`, `api_key`, `admin_key` and each coordinator's `url`. It finally fills the API key's share of the queue; pass the pool's `--max-waiting-requests` if that is not the default. |
| `check` | Checks a saved `history.json` again. |
| `upgrade` | Stops all nodes of an installed release at once under load, starts this one on its data, and restores its backup. Keys, drains and stored requests must be unchanged, and the usage exact. Releases up to 0.2.0 need `--stop-workers-first`, and may count tokens twice. |

| Option | Effect |
| --- | --- |
| `--api-concurrency 0` | Omits the Responses API, requests without streaming, and the overload. |
| `--no-accounting` | Omits the clients for exact usage, daily limits and deletions, which create up to 400 keys. |
| `--conversation-concurrency`, `--schema-concurrency` | Add clients with reused prefixes, and with JSON schemas and penalties. |
| `--burst-size 160 --max-waiting-requests 96` | Causes 429s during the faults. |
| `--memory-share 0.8 --prompt-route-timeout-s 15` | Starts most faults on a plan with both routes. The summary's `prompt_move_faults` counts those that moved prompt layers. |
| `--kinds kill_ledger_keep freeze_ledger isolate_ledger` | These and the other kinds with `ledger` aim at the coordinator that runs the request ledger. |
| `--reader-concurrency 4` | Adds streams of keys with a daily limit, which have up to three readers that keep closing and resuming. |
| `--kinds kill_admission_gateway kill_admission_ledger kill_admission_both` | These run only by name, and kill that coordinator during a burst of 16 admissions. |
| `--kinds lost_cache prompt_drain kill_prompt_owner long_throttle` | These faults run only by name. The first kills every holder of one layer's cache. |

| Rule | Evidence |
| --- | --- |
| P1 | Each received token is compared with the reference, also in chat requests and in those without a seed. |
| Text | The text and the `finish_reason` follow from the tokens, the stop strings and the end token. |
| Keys | A new API key works on every coordinator, a revoked one stays revoked, and no key resumes another's request. |
| Expiry | In a soak, a request is kept for the retention time, and gone after twice that time: the documented 7/6 times, plus the pool's downtime. A background response never expires in a run. |
| P2 | Indexes are consecutive in each response. A third of the resumes start five tokens early, and must repeat them exactly. After the last fault and a restart of all coordinators, every request that got a 200 must resume. |
| P3 | Each epoch in `/admin/status` has one complete partition for each route, and none begins without a majority. A frozen owner is woken after its replacement, and made to compute wrong values. |
| P4 | No stream stays open or exceeds the stall timeout. Four probes a second check the refusals. |
| P5, P6 | A drain or a throttle to 30% alone refuses nothing, and pauses no stream for more than 3 s. A drain for which the others lack memory must be reported as `drain_blocked`. Throughput is left to `layerpool bench`, and the order of a handover to `tests/simulation`. |
| Responses | P1, P2 and P4 hold for the Responses API too, with and without `stream` and `background`. Sequence numbers are consecutive, a repeated event is identical, and an `error` event repeats the previous number. |
| Result | In a response object or a completion without streaming, the text, status and output token count follow from the tokens. Only a background response may be partial. No fault makes it `failed`, and in the idle pool it finishes without a connection. |
| Outcome | After a final status, every coordinator returns that status and output, also after its restart. Two cancellations race with a response's end on another coordinator. |
| Overload | After the last fault, one key sends requests until it gets a 429, with `pool_overloaded` and `Retry-After`. It fills at most half of the queue. No request gets a 429 unless the queue or its key's half is full. With bursts, six resumes of a key with a concurrency limit of 3 all complete, and at most three generate at once. |
| Accounting | Stored usage is exact for finished streams, and at least what was received for abandoned ones. Only a key without a daily limit can lose the charge of tokens after its first 256, if two coordinators fail. |
| Daily limits | Neither the received nor the charged tokens exceed the limit, also with resumes. A stream that a killed coordinator interrupted is never refused its resume. After a power loss, a released stream reserves nothing, nor does one without a status. |
| Reservations | With those readers and kills: a key whose limit fits its requests is never refused, and a request without a status is charged no output. A background response with a body finishes without a poll. In the end no key holds a token or a slot. |
| Later views | Every later view of a response, also a cancelled one, has the received tokens. Resumed chunks are identical, and a poll shows `queued` only in an outage that exceeds the stall timeout. A deleted response stays deleted, also in a backup. |
| Prefixes | `cached_tokens` counts only blocks that another request of the same key or cache group contained. In the idle pool a repeated prompt reuses all of them. |
| Schemas | An answer that ends with `stop` is an instance of its schema. |
| Recovery | Within 60 s of each repair, every stream advances and every coordinator serves. No stream pauses for more than 15 s during a persistent fault. |
| Processes | No exit, and no traceback, prompt text or API key in a log. Memory is within its limits, and the idle pool holds no cache. |

`benchmarks/scenarios/shrink.toml` shows P4 with `layerpool bench`.

| Options of `run` | Faults | Tokens | Longest pause | Broken rules |
| --- | --- | --- | --- | --- |
| `--seed 62001 --coordinators 3 --workers 5 --memory-share 0.8 --fault-count 14 --conversation-concurrency 2 --schema-concurrency 1` | 14 | 14,355 | 13.7 s | None |

Measured on 6 shared cores of an AMD EPYC machine. The journal has the earlier runs, and what the check leaves out.
