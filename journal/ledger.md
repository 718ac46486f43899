# One request ledger

This replaces the accounting of `api-keys.md`, and the checkpoints and recent tokens of `resume-progress.md`.

## The problem

In 0.4.0 each gateway kept its own counts, and reconciled them through the store. Three limits used three protocols, and an
admission of a limited key took nine sequential store calls. Five attempts left resumes at 253 of 100 daily tokens, and a release
that raced with a resume allowed over four limits. Each token waited for a local write, so that a crash would not lose its usage;
four more paths recovered usage from the leader and the workers. A background response belonged to whichever gateway was polled,
so it needed a poll to continue, expired while the desktops were off, and could complete after it had `failed`. Each checkpoint
rewrote the whole output.

All of these come from having no owner. docs/architecture.md describes the owner; this entry has the choices. Unless a number is
given, an option was rejected by reasoning and not built.

## Choices

**Reserve `max_tokens`, grant 256.** Two amounts are needed. If only the grant counted against the limit, concurrent streams of one
key would be cut in the middle, and a stream that the pool interrupted could lose its tokens to a later request, against P2. If the
grant were `max_tokens`, a crash would charge 8,000 tokens for an answer of 100. So the reservation bounds the limit, and the grant
bounds the error of the usage. 256 tokens last 2 to 3 minutes at the brief's token gap, but under 2 s for a small model on an idle
pool, whose streams therefore pause during a failover of the ledger. A grant that follows the rate would hide that, at the price of a
bound that users cannot state.

**The leader enforces the grant by detaching the sequence.** A new scheduler state was not needed: a detached sequence is
skipped, is the first victim of a preemption, and keeps its cache for 20 s. The gateway also caps what it takes from the leader,
because a leader can have a token from an earlier, larger grant.

**Gateways report, not leaders.** The review proposed counts from the leader. Only a gateway knows where a stop string ends the
output, and a second client would have needed its own reconnection and ordering.

**A grant is recorded for each gateway process.** The first draft had one grant and a floor. It could not tell "the same process
has reconnected" from "a restarted coordinator resumes with fewer tokens than its predecessor sent", and undercharged the second.

**Clients of a background response see only stored tokens.** The alternative sends within the grant, and makes a cancellation after a
crash generate up to the grant first. That cancellation would hang while the desktops are off, and a poll could show fewer tokens than
a stream had. The price is that deltas pause while the store refuses writes, now also with SQLite, where 0.4.0 had a side file.

**Grants without durability on a full disk.** With the strict invariant, a full disk would stop every stream within 256 tokens,
although G25 promises that they continue. For a key without a daily limit the grant protects only the usage figure, so such a key gets
its grants at once after a failed commit. A slow commit does not trigger this. A review showed the price on a full disk: 4,000 tokens
received, SIGTERM, 256 charged. 0.4.0 had a preallocated side file for usage. The store now keeps a reserve file instead, deletes it at
the first `SQLITE_FULL`, and admits nothing until it has the file again. That covers all of the ledger's writes with one mechanism.
Once the reserve is used up, or if writes fail for another cause, the gateway writes those grants to a preallocated file, and its successor has
them charged. That costs no write while the store works. A file of the ledger would not do: its coordinator may never run the ledger again.

**`cached_tokens` has one value.** It is the one figure of an answer that a second computation does not reproduce. The ledger keeps
the first report. If a request resumes before any is stored, the ledger fixes 0. So a gateway can always send 0 without waiting, and
waits for the store only to send a higher count. Waiting for every final state would have ended all answers with an error on a full disk.

**One ordered log, and a head.** etcd can apply a commit after its caller's timeout. With plain retries, such a late commit could
overwrite newer states. Each commit is therefore conditional on the revision of `ledger/head`, which it replaces; that also fences the
previous ledger, and stores the clocks for free. Commits are serial and merged. A large record is uploaded one part at a time,
so that grants and small admissions pass it.

**A tail in the state, and sealed chunks.** A chunk for each save would make about 90 keys for an ordinary answer at 400 streams.
Saving only whole chunks would regenerate up to 256 tokens after a power loss, which is minutes. The rewritten tail has at most about
256 tokens or 8 KiB of log probabilities.

**Only active requests are in memory.** Seven days of results would make a failover read tens of thousands of states. Finished and
closed requests are under another prefix, with an index in the order of their expiry.

**Two clocks.** Interactive requests expire by the time in which the pool can serve, so that a stalled stream resumes after a long
outage. Results expire by uptime: a pool that serves only at night would otherwise keep them for weeks.

**A flush before each 429.** One owner alone does not make limits exact for a client: it can see a stream end on one gateway, and reach
the ledger through another before the report. A refusal therefore waits for one round trip to all gateways. A frozen one costs 0.3 s once.

**The ledger stays on its coordinator.** The first draft moved it off a coordinator that reaches few workers, as with leaders. It does not
need the workers.

**`queued` in a long outage.** A poll showed `failed` after the stall timeout, and `in_progress` for hours would hide the outage. The
status changes at the moment at which 0.4.0 said `failed`, so a program that polls only on `in_progress` stops no earlier than before.

## What the first tests found

The first version passed F4 to F6, R1, R15 and U4 on real processes. Random histories of the core and the ported tests then found:

| Fault | Effect | Fix |
| --- | --- | --- |
| A deleted background response accepted late reports | 645 of 600 tokens charged | It accepts none. |
| A refund to yesterday freed a reservation today | 1,106 of 900 tokens | The refund waits for the reservation's end. |
| A refusal was immediate while the last commit had failed | 503s for 0.2 s after the store's return | It waits for the next attempt. |
| A gateway served a cached response while no ledger ran | A deleted response answered during a failover | A response waits for the ledger. |
| A closed resume kept the reservation of an earlier, lost gateway | A key blocked until the expiry | A close ends it if the lost gateway had disconnected or missed its heartbeats by then. Letting the newest connection decide cost a stream its reservation when a second reader left. |
| A client left a gateway that was frozen for 3 s | The close counted as the client's, and the resume was cut short | A close right after a freeze is an interruption. |
| Each waiting call polled four times a second | A quarter of the event loop in a burst of 3,000 admissions | One timer. |

A gateway that dies between an admission's commit and its status line: see [pending ids](pending-ids.md).

## Measurements

Two streams of 20,000 tokens with 20 log probabilities, on three coordinators with etcd; one run each, on four shared cores:

| | Growth of each data directory | Duration |
| --- | --- | --- |
| 0.4.0 | 1,467 to 1,569 MB | 225 s |
| The ledger | 15 MB | 70 s |

`tests.gateway.measure_throughput 5000 10000` on three cores of an otherwise idle virtual machine, alternated, three runs each.
A timeout of 70 s ended five of the six runs after their last figure.

| | Admission of 5,000 | Steady state | Gateway cores | Delay at p99 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 3.7 to 8.2 s | 7,522 to 9,891 tokens/s | 1.06 to 1.09 | 1.0 to 6.3 s |
| The ledger (1c2608d) | 9.1 to 14.7 s | 10,000 tokens/s | 0.74 to 0.90 | 34 to 60 ms |

`gateway/keys` and `gateway/requests` went from 5,170 lines to about 2,100; `ledger/` and its messages add about 2,200.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### The request ledger

The longest-running coordinator claims `control/ledger` under its lease, and runs `RequestLedger`, which does no I/O. Gateways keep
nothing durable. They send the ledger commands and reports, and it answers with updates once the store has the new state.

| Invariant | Mechanism |
| --- | --- |
| Sent ≤ committed ≤ granted, and a grant is stored before it is used | The leader detaches a sequence at its grant. One exception keeps a full disk from stopping streams. |
| Used + reserved ≤ the daily limit | `Accounts` charges a request in the commit that stores its state. |
| No request outlives its gateway with a reservation or work, unless its id was sent | Such a request gets its first grant only after the gateway's report of the status line. Without that it becomes `closed`. |
| A request has one phase, and a final one is set once | `ledger/requests.py` has the transitions. The final phase fixes the length and `cached_tokens`. |
| The store has a prefix of the ledger's writes | Each commit replaces `ledger/head` on condition of its revision, which also fences an earlier ledger. |
| Values are bounded | Records are stored in parts of 64 KiB. An output grows by immutable chunks; only a short tail is rewritten. |

| Phase | Holds | Left by |
| --- | --- | --- |
| `running` | A slot, a reservation, and grants; a queue slot until its first token | Its end, a closed connection, a lost gateway, a lowered limit |
| `waiting` | Its reservation | A free slot |
| `interrupted` | Its reservation | A resume, a release, expiry |
| `closed` | Nothing | A resume, expiry |
| `completed`, `cancelled`, `failed` | Nothing | Expiry or deletion |
| `deleted` | Its grants, until their gateways have reported | The removal of its keys |

A new ledger loads only the requests that hold something, and reads the others on demand. Meanwhile streams continue within their
grants, and calls wait for up to 20 s. Each gateway then repeats its reports and calls; both are idempotent. The ledger assigns each
background request to one connected gateway, and others stream its stored tokens. Before a 429, it collects every gateway's pending
reports, so that nothing that a client has seen end causes one.
