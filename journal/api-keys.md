# Limits of API keys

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

A resume is counted and never refused: an admitted request must complete, also while a dead
coordinator's lease still counts it. A client can use this to run more streams than its limit, by
disconnecting and resuming them. The limit guards against accidents; the fair queue guards other keys.

## Tokens a day

Reserving `max_tokens` at admission would make the limit exact, but a chat request without
`max_tokens` would reserve the whole context, and be refused with most of the day's tokens unused.
The limit therefore refuses new requests once the count has reached it. Other coordinators' counts
are up to 10 s old. Days are UTC, so that coordinators in different time zones agree.

Daily counts have store keys of their own. Inside the totals' entries, 92 days of 300 keys would be
read and written again at every save.
