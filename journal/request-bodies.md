# Bounded request bodies

## Problem

A body may have 4 MiB, but nothing limited how many were held or what they decoded to. 4 MiB of token
ids become 40 MB of Python objects, and 4 MiB of empty arrays about 100 MB, which the garbage collector
then traverses. The coordinator's leaders and its lease share the event loop with that work.

`python -m tests.gateway.measure_bodies CLUSTER_JSON` sends 100 such bodies at once to a pool of
`layerpool up`, beside one stream. All are refused with 400. One run each, the rows in this order on
one process, on a shared machine with a load near 35 on 32 cores:

| Prompt | 0.1.0: peak memory | Longest pause | All refused after | Now: peak memory | Longest pause | All refused after |
| --- | --- | --- | --- | --- | --- | --- |
| `[300,300,...]` | 5,006 MB | 12.8 s | 21.9 s | 288 MB | 0.40 s | 14.3 s |
| `["ab","ab",...]` | 6,746 MB | 14.7 s | 15.2 s | 331 MB | 0.42 s | 14.9 s |
| `[[],[],...]` | 10,783 MB | 58.7 s | 59.1 s | 295 MB | 0.47 s | 5.5 s |

## Options

| Option | Result |
| --- | --- |
| Decode in a thread | Not built: msgspec holds the GIL, so the loop stops all the same. |
| Decode in another process | Not built: the result must be decoded again here. |
| A lower size limit | Breaks long prompts, and bounds neither the count nor the expansion. |
| A byte budget, held until the request is admitted or refused | Chosen; bounds the memory. It is also per key, or one key's stalled uploads would block all large requests for 60 s. |
| Count `[`, `{` and `:` outside strings before decoding | Chosen; 20 ms for 4 MiB. A plain count would refuse source code in a prompt. |
| One decode at a time, then idle for as long | Chosen; bounds the loop's share to a half. |

The three were measured only together. The slowest body found within the limits, 1,000 integers of
4,000 digits, takes 121 ms to decode; token ids take 89 ms. Bodies up to 16 KiB skip all of it.

An error's traceback references the decoded body, and an error from the tokenizer's thread forms a
cycle with its future. The error middleware drops the traceback, so that the body is freed at once.

## Connections without a key

aiohttp has no timeout before a connection's first request, and 2,000 idle ones were open after 85 s.
A timeout on the headers alone would leave a client that repeats `GET /health`, or never reads. The
rule is therefore by key: 10 s from the accept to a valid one. Responses without a key announce the
close, so that a client never reuses a connection just as it expires.
