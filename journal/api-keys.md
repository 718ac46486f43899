# Limits of API keys

The accounting below was replaced by the request ledger: see `ledger.md`.

## Problem

One key's batch could fill the pool, and an administrator could neither cap a key nor see on which day
it had used what. Any coordinator admits any key, so a limit must hold over all of them. Keys without
a limit must pay nothing for it. The options were compared by reasoning, not measured.

## Concurrent requests

| Option | Result |
| --- | --- |
| Count on each coordinator | Three coordinators allow three times the limit. |
| Count at the leaders | A key's requests spread over pipelines, and loads arrive late, so a burst passes. |
| Exchange counts every second | A burst within that second passes on each coordinator. |
| A leased store key for each request | Exact, but a resume on another coordinator must take the key over. |
| Write the own count, then read the others' | Chosen. Of two concurrent admissions one sees the other. It costs a lease renewal, a write and a read for each admission of a limited key. |

Two admissions can refuse each other, and a request's end on another coordinator may not be written
yet. An admission that only remote counts refuse therefore tries once more after 0.1 to 0.3 s.

### Resumes

At first a resume was counted but never checked, because a dead coordinator's lease still counts the
same request. A client could run any number of streams by disconnecting and resuming them.

| Option | Result |
| --- | --- |
| Keep the slot for some time after a disconnection | A client that cancels a request and sends the next one gets a 429. |
| Answer a resume above the limit with 429 | Breaks "an admitted request resumes" for every client that does not retry. `previous_response_id` and a `GET` of a response restart computations too, and would each need the check. |
| Wait in `Generation.start_computation` | Chosen. Every restart passes there. The stream has its 200, its saved tokens and its keep-alives meanwhile, and `stall_timeout_s` bounds the wait. |

Coordinators now publish hashes of request ids instead of counts, and the limit applies to their
union, so a request that a dead coordinator still lists does not wait for itself. They also publish
which keys have a waiting resume, and refuse those keys' new requests: otherwise a client that retries
its 429s would take each free slot before the resume's next poll. If the store does not answer in 2 s,
a resume checks only the local count.

## Tokens a day

Reserving `max_tokens` at admission would make the limit exact, but a chat request without
`max_tokens` would reserve the whole context, and be refused with most of the day's tokens unused.
The limit therefore refuses new requests once the count has reached it. Other coordinators' counts
are up to 10 s old. Days are UTC, so that coordinators in different time zones agree.

Daily counts have store keys of their own. Inside the totals' entries, 92 days of 300 keys would be
read and written again at every save.

## The daily limit as a bound

0.2.0 checked the count only at admission, and one answer took a key to 3,212 of its 100 tokens.

| Option | Result |
| --- | --- |
| Lower `max_tokens` to what is left | Fixes that case, but 50 simultaneous requests each get all of it. |
| Also end running streams at the limit | No false refusal, but breaks the promise that an admitted request finishes. |
| Also reserve each running request's `max_tokens` | Chosen. A key whose remainder is a few contexts gets a retryable 429 for parallel requests without `max_tokens`. |

At first each gateway had its own reservations, to save a write for each request, and three coordinators gave a key three
times its remainder. Now each publishes its reserved and unsaved tokens as it does its concurrent requests. Only keys with
a limit pay for it: two reads and one write for each request. Simultaneous requests near the limit can refuse each other.
A sequential client was refused by the reservation of its previous request, so a request that another gateway's count would
limit now waits 0.5 s and reads again.

## Resumes and the daily limit

A disconnection released a reservation, and a resume was never checked. Six requests of 70 tokens, each closed and then
resumed, all completed under a limit of 100. Nothing bounded their number.

| Option | Result |
| --- | --- |
| Keep the reservation until the request expires | Not built: each stopped chat would block a context's worth of tokens for an hour. |
| Refuse a resume whose remainder does not fit | Not built: a dead coordinator still reserves that remainder, and a request without `max_tokens` would not fit after any other request. |
| End a resumed stream at the limit | Not built: exact, but it cuts running streams, and needs reservations by request in the store. |
| Start a resume only while usage and the other reservations are within the limit | Built in f1b5974 and removed: it breaks P2. Two of the six completed, and the excess was at most one choice on each coordinator. |
| Keep the reservation for a short time after a disconnection | Not built: a cancel is a disconnection, so it would block the key for that time. A client that waits gets the same excess, because a request resumes for at least an hour. |
| Refuse new requests while the interrupted remainders exceed a second limit | Not built: a true bound, but it needs those remainders by key in the store, and a few stopped chats without `max_tokens` would block the key for an hour. |
| Never check a resume; count and reserve its tokens | Chosen. All six complete, the usage shows 438, and new requests are refused. |

The wrong guess behind f1b5974 was that a failure alone refuses no resume. A coordinator's stop releases its reservations too,
and its death does after 10 s. With a limit of 100 and three open streams of 20 tokens, their gateway was stopped and a new
request used the rest of the limit. Two of the three resumes then ended with `daily_token_limit_exceeded`. Exempting only
coordinator failures would not do: a broken connection is a failure too, and is indistinguishable from a deliberate one.
P2 is a fixed promise and the daily limit is not, so the excess is a documented limit.

## Each token once

Each gateway counted the tokens that it saw beyond the checkpoint. A stream that two coordinators served counted twice, and so
did a save whose reply was lost.

| Option | Result |
| --- | --- |
| Count at the leader | Not built: after a takeover or a closed sequence, the leader does not know what was counted. |
| Count a background response with its outcome | Not built: it covers no other request. |
| Store each request's counts in the commit that adds to its key's | Chosen. A save adds only the excess over the stored counts, so it is idempotent, and a resume restores what a dead gateway had not saved. |

It costs two store keys for each active request every 10 s. Three runs each, on three cores of a busy machine:

| Measurement | Before | After |
| --- | --- | --- |
| Gateway cores in `measure_throughput 5000 10000`, alternately | 0.53, 0.51, 0.44 | 0.54, 0.57, 0.67 |
| Its delay at p99 | 11, 10, 1,039 ms | 9, 15, 13 ms |
| One save of 300 requests and 30 keys on one etcd member | | 0.14 to 0.17 s; 0.04 to 0.05 s of CPU |
| The same with 5,000 requests and 300 keys | | 2.6 to 4.1 s; 0.8 to 1.2 s of CPU |

The last save of a stopping coordinator has 2 s, which is enough for about 2,500 requests. Records of 0.2.0 and earlier have no stored
counts, and are counted as before. `measure_throughput` had been failing on the limit of 1,024 admissions for each key; it now uses 50 keys.

## Unique names

A 409 for a name in use would break scripts that create their keys at each run, as this project's own promise
checker does. Creation adds a number instead, and only a rename is refused.

## Reservations in the store

In 0.4.0, reservations by request replaced each gateway's leased sums. See [polled tokens](bugs/polled-tokens-count-twice.md),
[freezes](bugs/freeze-doubles-key-limits.md), [resumes](bugs/resumes-exceed-daily-limit.md) and [lost usage](bugs/usage-lost-at-stop.md).

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Usage

Usage counts each generated token once, however many coordinators serve it, also if no client has received it. The day is that of
the majority of the coordinators' clocks. A prompt is counted with its admission, and an answer before its stream ends; that waits
for the store for at most 1 s.

A coordinator sends tokens only within a *grant*, which the store has beforehand, and which is at most 256 tokens ahead. If the
coordinator fails, each of its streams is charged its whole grant after 8 s. The end of the request, a resume beyond the grant,
or the return of that process corrects the count. So usage is never too low, and at most 256 tokens too high for each abandoned stream.

On a full disk, SQLite continues in a reserve of 6 MB, and admits no request. While the store refuses all writes, streams of keys
with a daily limit pause at the end of their grant. Other streams continue. Their coordinator keeps those grants in a preallocated file, and has them
charged at its next start. The count stays too low only if that file is lost or unwritable too, and no client resumes. An answer's `usage` waits for the
store only if its `cached_tokens` is above 0 and not stored yet, since a resume must repeat that count.
