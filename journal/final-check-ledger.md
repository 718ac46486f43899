# The final check of the ledger, batches and store generations

A model that wrote none of the product's code listed the promises of the brief and of the documents at b6cd5673, recorded
what clients got from real processes under faults, and checked the record. Workers, moves, links, checksums and speculation had another tester.

```sh
sudo .venv/bin/python -m tests.promises.ledger runs/ledger --seed 1    # 12 to 15 minutes, 5 cores
```

## How faults are aimed

Random faults rarely hit a step that lasts a millisecond. So a `sitecustomize` module wraps the store's `commit` in each real coordinator,
and stops the process group just before or after the first commit that writes a chosen key. The check then decides what that machine suffers.
The same module can fail calls (a commit is dropped, applied or delayed, and reports a timeout), slow them, and shift the wall clock.
Kills, freezes, partitions and disks are real; those three are injected inside the process.

| Suite | Faults |
| --- | --- |
| `failover` (etcd) | 18 steps: three kinds of admission, a key's change, an output chunk, two ends, two deletions, four steps of a file, a batch's ticket, record, result part and end, and a generation. Each meets one of 15 methods: a kill with a kept, old or empty disk, two freezes, SIGTERM, a killed or frozen etcd, a power loss, and six partitions. A burst of 150 or 900 admissions starts at that moment. |
| `outages` (etcd) | A successor that fails at its claim or its first write; six freezes of about one lease; a frozen majority; a full disk; a 20 kB/s link; no workers during a failover; a new day every 2 s; a failing and a slow store |
| `restores` (etcd) | `--replace` with a kill in the restored coordinator's first steps, and the return of a replaced disk; `--trial` beside its original; old images of all coordinators, with and without `confirm --replace`; a majority on old or empty disks; all restart at a step |
| `sqlite` | Those of the above that apply to one coordinator, and an image that lacks only a batch's results |

The pool has default settings, with `LAYERPOOL_YIELD_CPU` unset, two workers and a synthetic model of four layers.
Each fault has its own API keys, so their usage must be exact unless a request got no status.

## Promises checked

| Area | Rule |
| --- | --- |
| Tokens | Each token of a stream, a response or a batch's line equals the reference. |
| Resuming | After a 200, a stream resumes on any coordinator at the next index, with identical chunks, also after a restart of all, a restore, and in a trial. |
| Admission | While one of three coordinators fails, the others admit a whole burst. Without a majority, the 503 comes within 7 s. Refusals have `Retry-After`. |
| Pauses | One coordinator's failure pauses no stream, background response or admission for more than 17 s. Service returns within 60 s of a repair. |
| Usage | A key is charged its answers exactly. A request without a status costs at most its prompt and one grant. The days add up to the total. |
| Limits | No day exceeds the daily limit, and a stream that the pool interrupted is never refused. No more first attempts run than the concurrency limit allows. An idle key holds no slot and no reservation. |
| Background responses | No later view has fewer tokens. There is one final object, which has every streamed token. Events repeat identically. A deleted response gets 404 and leaves nothing in the store. Another key gets 404. |
| Batches | Each line has one result, and only answers are charged. Status and counts never go back. A partial file is a prefix of the final one. Cancellation, expiry, revocation and a deleted input deliver the finished results. `layerpool batch run` creates one batch. |
| Files | A download equals the upload, a deletion lasts, and no part stays without its file. |
| Generations | An old or replaced store answers only 503, and `confirm` fails on it. `confirm --replace` and both restores finish every request and batch of their copy. Later keys are gone. |
| Processes | No exit, and no traceback or API key in a log |

**Not checked:** an existing etcd (`--etcd-endpoints`), `--lost-coordinator`, the move from SQLite to etcd, `change-model`, upgrades, retention and expiry of
stored objects, files near 200 MB, a store at its quota, an exhausted SQLite reserve, HTTPS, the proxy, the openai packages and the bundled client, chat and Responses lines
in batches, and real models. A kill loses no unsynced write, so `fsync` is untested. The concurrency rule leaves out resumes, which `python -m tests.promises` covers.

## Findings

| # | Broken promise | Found by | State |
| --- | --- | --- | --- |
| 1 | An image that lacked only a batch's results was confirmed and answered, so delivered results were taken back. Only HTTP calls other than GET raised the generation. | Reading, then `boot_image_without_results`: 483 of 483 calls answered | Fixed in 2f1df2c3; `test_unattended_generations.py` |
| 2 | A read whose commit also stored a deletion got the deleted state. A poll showed fewer tokens than an earlier one, and a stream never ended. | The record of seed 2 | Fixed in 2f1df2c3; `test_reads_during_deletion.py` |
| 3 | During a failover, the deletion of another key's response got a 200, and deleted nothing. | Reading, then 7 times in seed 2 | Fixed in 2f1df2c3; `test_repeated_deletion.py`. A repeated deletion of an id that no longer exists still gets a 200. |
| 4 | A line that ran on two days and is cancelled keeps its first day's charge. | Reading; reproduced in process only | Expected failure in `test_several_days.py` |
| 5 | With a daily and a concurrency limit, a waiting line's reservation starves the running line: 806 tokens took five days at a limit of 1,000. | Reading; reproduced in process only | Expected failure in `test_several_days.py` |
| 6 | A revoked key's batch ended as `completed` if the gateway failed all its lines between two collections. This also made an existing test fail in 1 of 80 runs. | The record of seed 8 | Fixed in b3f5da95; `test_revocation_race.py` |

Two answers differ from the documents and harm nobody: the 503 of `/health` has no `Retry-After`, and a coordinator that is cut off
answers an administrator's download for a key that was just revoked with 403 instead of 503.

## Runs

The machine's 32 cores were shared, with load averages of 18 to 93 where sampled. Three or four pools ran at once on five cores.

| Commit | Seed | Suites | Faults | Tokens | Broken promises |
| --- | --- | --- | --- | --- | --- |
| bad272ca | 2 | An early form of three | 35 | 751,373 | Findings 1, 2 and 3 |
| f6b1eb9c | 4 | All | 57 | 1,001,821 | The remainder of finding 3 |
| 9a649d6e | 5 | All but `sqlite` | 41 | 604,105 | None |
| dc81c2e2 | 6 | `failover --pipelines 2` | 18 | 329,107 | None |
| b558c4c0 | 7 | `failover --coordinators 5` | 15 | 247,637 | None |
| b558c4c0 | 11 to 13 | The slow store, on etcd and SQLite | 6 | 212,499 | None |
| d85ab75a | 8 | All | 59 | 929,509 | Finding 6 |
| 34e6f8b2 | 9 | All | 57 | 924,265 | None; two reports were the check's errors |
| **75d2ca69, final** | 10 | All, in 12 minutes | 59 | 969,617 | None; four reports were the check's errors |
| beb1c1be, b558c4c0 | 71001, 71002 | `python -m tests.promises run`, with the kinds that aim at the ledger | 60 | 129,162 | None |

When the ledger's coordinator failed, the slowest admission of a burst on the others mostly took 4 to 6 s, and at most 13.5 s. If its successor failed too, that was 8 to 11 s.

Seeds 1 to 5 also reported violations that were the check's own errors, and it was corrected for each:

- Two probes of one key raced for its last tokens, and one key was audited across several days as if on one.
- A 507 on a full disk, an empty partial file after a restore, and a 429 for 1,200 choices in a queue of 1,024 are all documented.
- A client waited 30 s for a frozen coordinator's status, which counted as a pause. Another gave up connecting after 1 s, on two healthy coordinators at once.
- Seed 3 ran with a missing import.

### The reports of seeds 9 and 10

Both runs exited with 1. The final run has 85,661 calls, 6,555 streams and 24,082 lines of batches.

| Report | Evidence | Correction |
| --- | --- | --- |
| Four or five streams at a concurrency limit of 3, once in each seed | The coordinator's request log has at most three at once. The busy client read their last chunks 2 to 7 s after their completion. | It reads buffered lines without yielding to its event loop. |
| Four streams at that limit, in seed 9 | One was on a coordinator that was cut off for 20 s, whose slots end after 8 s. | A stream's interval ends at a gap above 8 s. |
| A completed batch lacks results, and its key's usage differs at two audits, in seed 10 | The batch ended while the backup command ran. Its download then came from the restored pool, in which it was unfinished, as documented. The check gave that batch up, so its results and usage are unverified. | After a restore, the client waits for the end again. |

After these corrections only the three affected faults ran again, without a report. The whole check was not repeated, and no other tester had read the corrections.

Another model read them later. The first and the third check no less than before. The second ignored the whole rest of a stream after a gap; it now ignores only the tokens
of the grants that the stream may still have had.

## Does the check notice a bug?

Four bugs were planted in a copy, and each ran under one fault.

| Planted bug | Result |
| --- | --- |
| A line with an error is not refunded | 8 violations |
| A background response shows unstored tokens | 14 violations |
| A completed request keeps a lost grant | **Missed**, because every stream ran to `max_tokens`. Half of the streams now have stop tokens, and it is found. |
| A new ledger skips a batch's open lines | The batch never ended, and the log had tracebacks. The run was stopped before it reported them. |

## A repeat on e1ea97a3

A second reader (a model) found the exemption for a gap of 8 s too broad, so it now applies only to a faulty coordinator's streams. With that rule, seed 11 broke no promise.
