# Batches

## The problem

In 0.4.0 a night's job was a loop of background requests. Of 5,000, 4,014 got a 429; 895 of the other 986 failed in a pause of the desktops
of 11 minutes; and after 2.5 hours without desktops all were deleted. The ledger (`ledger.md`) made one background request durable. What
remained was a place for the input, something that feeds it, and one result for each line.

Unless a number is given, an option was rejected by reasoning and not built. All numbers are from four cores of a machine whose load average
was 25 to 55 on 32 cores, with about 7% of steal time when sampled. `tests/batches/measure_batches.py` produces them.

## Where files live

| Option | For | Against |
| --- | --- | --- |
| Parts in the store | Replication, backups, restores and fencing exist | etcd's size and speed |
| Files on the coordinators' disks | Fast, and no quota | A second protocol for replication, repair and backups |

The first was built and measured with the worst case for JSON, 209 MB of random base64, on three coordinators with etcd. Three runs:

| | Time | Admission of a stream meanwhile: median, maximum | Coordinator | etcd's file, memory |
| --- | --- | --- | --- | --- |
| Idle | | 13 to 16 ms, 134 ms | 130 MB | 0, 58 MB |
| Upload | 40 to 45 s | 16 to 19 ms, 87 ms | 151 MB | 165 MB, 535 MB |
| Download | 7 to 10 s | 19 to 26 ms, 119 ms | 150 MB | 166 MB, 580 MB |

Interactive requests hardly notice, and 40 s is nothing beside a night, so the second option was not built. The upload is serial on purpose: one
commit of 252 KiB at a time for each gateway. It does not pass the ledger, whose commits are serial too and carry the grants.

Each part is compressed by itself. That loses some ratio, but a result file can be appended to after a failover, and no part inflates beyond 63 KiB.

The store's quota has four thresholds: uploads end at a quarter, batches pause at a third, large requests end at three eighths, and all requests
at a half. With one threshold, results would have filled the store until interactive requests were refused.

## Lines are requests of the ledger

The alternative computes a line without any stored state, and commits its result with its charge. Exactly-once is then trivial, but a restart
loses up to 1,024 half-finished answers, and limits would need a second implementation. So a line is a background request with a flag:

- **It takes no room in the queue, and yields its slot.** Otherwise a key's own batch would cause its 429s.
- **Its reservation grows.** A line without `max_tokens` would reserve the whole context, so a key with 100,000 tokens a day would run one line at
  a time, or be shortened. The first version grew by 1,024 tokens as soon as a grant of 256 did not fit, so with 1,000 tokens a day the first line
  took everything. The step is now at most a sixteenth of the limit. A line with `max_tokens` reserves all of it, so that the day ends with
  whole answers instead of many halves.
- **It never expires,** because an expired line would be computed and charged again.

The batch admits lines by a direct call of its own ledger. `Admit` through the gateway's client would follow a failover: an old run's call could reach
the new ledger after that had finished the line, and its cancellation would abandon a request that the new run uses.

**The order of writes.** A record that opens a line precedes its admission, so an ending batch knows where requests can be. An answer's parts and the
record precede the deletion of its request, and the record names the lines whose deletion may be missing. A line with an error is refunded before its
result is written. Any store error discards the run, and a new one starts from the stored record: there is one path of recovery.

**Cancellation is a separate key.** The ledger's commits are conditional only on its head, so a gateway cannot share the record with it.

**Results are in the order of completion.** Input order would make one long line hold back every later result in the ledger. Each result has its line number.

## The pace

The feeder keeps 64 lines without a token for each pipeline. The leader starts them while its cache has room, so the number of running lines follows the pool
without an estimate of its capacity.

Seconds for a closed loop and then for a batch of equal lengths, with its upload and download, on two workers:

| Case | Closed loop | Batch | Throughput of the batch |
| --- | --- | --- | --- |
| Slow workers, 2,000 lines, 400 clients; before lines were prepared in groups | 52.3, 39.0, 34.1 | 40.7, 34.0, 31.9 | 107 to 129% |
| Fast workers, 4,000 lines, 400 clients | 38.0, 36.7, 30.8 | 31.8, 33.1, 26.4 | 111 to 120% |
| A cache 16 times as large for each token, 1,000 lines, 100 clients | 19.6, 17.3, 20.5 | 17.4, 15.6, 17.1 | 111 to 120% |

The batch probably wins because it runs more streams than the loop has clients, and needs no HTTP client on the same cores. That was not separated, the
loop always ran first, and the machine's load was falling. So the figures show that the feeder keeps the pool busy, and no gain.

## What the measurements found

| Finding | Before | After |
| --- | --- | --- |
| Each line was tokenized in its own call of a thread, which took several iterations of a busy event loop. Now 32 share one. | About 130 short lines a second | 190 |
| Finished lines stayed for five minutes in the gateway's idle cache, whose bound counts tokens and not objects. | 368 MB after 37,600 short lines | 185 MB for 50,000 |

The wrong guess was that a bounded window bounds the memory: caches that are bounded by time grow with the rate.

Of 48 variants of an input file, those of encoding, line endings and blank lines gave the same answers. JSON that is not JSON Lines is refused with its line.
`max_tokens: 5.0` fails its line, as it does at the endpoint.

## An independent check

A tester (a model) that had not read the code recorded clients on real processes, on two cores. Each job had its own key, so that its charge could be
compared exactly. It checked one result for each line, the tokens against the reference, the counts, final states, deletions, and the files'
bytes after a last restart. Faults hit the ledger's coordinator right after a client began an upload, a creation, a cancellation, a deletion or a
download, or saw the first or last results or the end of a window. They were kills, freezes, SIGTERM, a lost disk and restarts of everything.

| Run | Result |
| --- | --- |
| Three coordinators and one pipeline, three and two, and SQLite: 132 batches | No broken promise |
| A daily limit of 700 tokens over four days of a shifted clock, with a restart and a line of 1,000 tokens | Exact tokens, and at most 700 on each day |
| A backup during a batch, and its restore | The batch went back from 688 results to 340, and ended with exact tokens and charges. |
| 5,000 lines, a stall timeout of 15 s, `layerpool pause` on all desktops for 65 s, a restart of all coordinators, the ledger's disk lost | Exact tokens and charges, after 245 s |

### Results fell behind the pool

All of those runs passed, but the last one was slow after its restart. Sampling `request_counts` beside the pool's load showed why. The coordinator
that runs the ledger often leads the pipeline too, so its event loop is busy, and a read of etcd takes many of its iterations. Results were
rendered 16 lines at a time, and a pass over the finished lines neither saved before 512 nor told the feeder how many were waiting. After a restart,
each open line took three sequential reads, and no new line started before all were loaded. One run each, with three coordinators:

| Version | Stored results, of lines admitted, after 40 to 43 s | First new line after a restart of all |
| --- | --- | --- |
| Before | 193 of 2,208; the count stood still for over 26 s | None in 50 s, with an idle pool |
| Loads of 32 lines overlap, and a pass has at most 128 lines | 995 of 1,718 | Within 15 s |
| Also, lines are rendered together up to 65,536 tokens, and a pass has 256 | 1,485 of 1,889, of which 192 were unfinished | Within 10 s |

The first guess was that the deletions of finished requests read the store one by one. A test showed no such read in a running ledger. The pool
admitted 14% fewer lines in the last run than in the first. Rendering now takes its share of the same two cores; noise was not separated from that.
With the fix, 30 more batches under faults broke no promise, and the 5,000 lines took 228 s.

### One key's space

On a disk of 200 MB, three keys uploaded files of 2 MB until a 507. They got 23, 0 and 0 files. A fixed half for each key would let two keys fill
the store. So a key may store only as much as remains free, as in a switch's shared buffer: 11, 6 and 2 files. The size comes from the key's records,
since a counter would need every writer and every failover to keep it right. The cost is that a lone key gets half of the space. Uploads that run
at once see each other only in the store's size.

### Results before the end

The record already names the valid parts of both result files, and they end at a line. So they can be read at any time. The ids have their own
fields, since programs take `output_file_id` as the sign of a whole file. The command downloads the partial files whole, for at most 2% of its time.
Appending by `Range` was rejected, because after the restore of a backup the new bytes would not continue the old ones.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### One batch

Any gateway stores an upload, in compressed parts, and creates a batch. The ledger's coordinator runs it (`gateway/batches/`).
`Feeder` admits each line as a background request whose id and default seed follow from the batch and the line's index, while few lines wait for
their first token. `ResultWriter` appends the answers to the result files through the ledger's write log, then logs the batch's record, and then
deletes the requests. So after any prefix of those writes a line has its result or its request, and a new `BatchRun` continues from the record.

### Figures

`pytest -s tests/batches/measure_batches.py`, with two workers and synthetic models on four cores of a busy x86-64 virtual machine:

| Measurement | Result |
| --- | --- |
| 5,000 lines through a freeze of all workers, a kill of all three coordinators, and the loss of the ledger's disk | Each result equals the reference, and is charged once. |
| Throughput, as a share of a closed loop of 100 or 400 clients | 95 to 129% in 9 runs |
| Upload and download of 209 MB of random text, with three coordinators | 41 s and 8 s. etcd's file grows by 165 MB, and its memory by 520 MB. |
| Admission of an interactive request during that upload | Median 17 ms, maximum 72 ms; 14 ms when idle |
| That file's 50,000 short lines | 190 a second, with at most 185 MB in a coordinator. Admissions take 56 ms in the median, and up to 0.4 s. |
