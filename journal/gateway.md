# The gateway: resumable streams at 10,000 tokens/s

## Problem

Any coordinator must continue any stream at the next token, with the same text, after the first coordinator has
died. The gateway shares its event loop with the scheduler, so it must be cheap per token and never block.

## Resume: store the request, recompute the rest

Tokens follow from the stored request, and text follows from the tokens. So no decoder state is stored: a resumed
stream feeds a fresh decoder from index 0 and suppresses chunks up to the cursor. Split characters and half-matched
stop strings then need no code of their own. A test resumes at every index of a text that has both, each time on a
fresh gateway, and compares whole chunks.

The finish reason rides on the last token's chunk. A separate final chunk would have no token index, and a client
that lost the connection just after it could not say so with a cursor. The Responses API is treated alike: its
sequence number is the token index plus four, and an error event does not consume a number.

Connections to one gateway for the same request share one `Generation`. Otherwise the late close of a dead
connection would stop the computation under its successor.

## Expiry without a wall clock

| Option | Outcome |
| --- | --- |
| A timestamp in each record | Rejected unbuilt: one coordinator with a wrong clock deletes live requests. |
| Store leases, rotated every ten minutes | Built first, and wrong. I had assumed that leased keys survive a restart. The SQLite store deletes them when it opens, which is right for leadership and would have lost every durable request at a restart. Found by reading the store, before the first commit; a test now reopens the store. |
| Revisions as the clock | Chosen. A mark key is written every ten minutes by whichever gateway has seen none for that long. A request whose last write is older than the seventh-last mark is deleted, conditionally on that revision. |

Marks need the store, so an outage does not age requests, and a frozen gateway can advance time by one mark at
most. The index of last writes is a separate small key in 256 shards, so that a sweep reads no prompts.

## One outcome per background response

The independent check found, with three coordinators and no fault, in 3 of 3 attempts each: a confirmed cancellation
that later read as finished, a finished response that was then cancelled, and one that went back to `in_progress`.
"Recompute the rest" works because everything follows from the request. A cancellation does not: it races with the
last token, and nothing decided that race. The cancellation key was written unconditionally, and a final status
was sent without the store.

| Option | Outcome |
| --- | --- |
| Read the cancellation key before the final event | Rejected unbuilt: a cancellation can be committed after the read. |
| Forward a cancellation to the gateway that runs the response | Rejected unbuilt: it may be dead, and several gateways can run one response. |
| A final flag in the checkpoint | Rejected unbuilt: checkpoints are unconditional, batched writes, so a late one would erase the flag. |
| A write-once key with the status and the tokens | Chosen. A gateway proposes its local state by compare-and-set before it reports a final status. If the key exists, it adopts that value, even one with fewer tokens. |

- The outcome is proposed only when a client is about to see it. A response that finishes without a reader writes its
  usual checkpoint, and the first `GET` or cancellation proposes from that. So the supervisor has no retry state, and a crash
  before the commit loses nothing that was reported.
- The commit also requires the request's record. Otherwise a gateway that was suspended past the expiry could store a
  second outcome.
- A commit whose acknowledgement is lost needs no special case: the next proposal fails its comparison and reads the value.
- A `GET` without `stream` reads the key until the outcome is cached, also on the gateway that runs the response. That
  gateway used to answer during a store outage and now returns 503, because its `in_progress` could follow another
  gateway's final status.
- The cancellation key remains as an index in the same commit, so the poll each second reads no tokens.

The cost is one read and one commit per background response, and one read per poll. Deltas, completions, chat and
foreground responses have no new store operation. Outcome commits are not batched, since one failed comparison would fail
the batch; at most 8 run at once, so that a burst leaves commits for admissions. Their peak rate is not measured.

## Cost per token

`python -m tests.gateway.measure_throughput`: 5,000 connections, 10,000 tokens/s, 20 s, fake pool, real tokenizer,
store and client. The machine was shared (load average 1 to 11 on 32 cores), so small differences mean nothing.

The floor, 260 bytes written to each of 5,000 uvloop transports at the same rate, is 0.15 to 0.16 of a core.

The design has one task per connection and no timer or task per token. One timer sends all keep-alive comments, and
another checks all stalls and checkpoints. A reader keeps only an index into the token list, so a slow one costs
its socket buffer and nothing else.

The first run took 0.62 cores, with an event loop delay of 210 ms at p99. Callbacks in the garbage collector showed
nine full collections in a 10 s run, 2.2 s in all and up to 0.5 s each. That is close to the 0.7 s after which a
worker counts as failed. With a threshold of 50,000 instead of 700 there were 13 young collections, 0.4 s in all and
at most 77 ms, and no full one. But the p99 delay stayed at 213 ms, so my guess that the collector explained it was
wrong. Timing the phases apart showed the cause: the benchmark ends all 5,000 streams within half a second.
Alternating runs:

| Threshold | Admitting 5,000 (s) | Steady state (cores) | Longest steady delay (ms) | Longest delay as all end (ms) |
| --- | --- | --- | --- | --- |
| 700 | 1.7, 2.4, 1.8 | 0.57, 0.65, 0.58 | 7, 19, 14 | 165, 324, 73 |
| 50,000 | 0.6, 1.1, 0.7 | 0.61, 0.57, 0.49 | 16, 47, 7 | 203, 207, 15 |

The higher threshold makes a burst of connections 2.5 times faster, which is what a coordinator's death causes, and
does nothing measurable for the steady state. It stays.

The gateway is at 3.5 times the floor. The profile is flat: apart from the socket write and the loop itself, no line
of the token path has more than 2% of the samples. Not tried: a callback from the router that writes to the
transport directly, which would remove the task switch and two generator levels. It needs a wider backend
interface, and the goal is met without it.

Tokenizing runs on two threads. The tokenizer releases the GIL except while it builds the result list: 260,000
characters delayed the loop by 7 ms, and 4 million (3.4 million tokens) by 82 ms. Text beyond 32 characters per
context token is refused before that.

## API keys

Every gateway reads all keys every 2 s. An unknown key waits for one more read, which all waiting requests share and
which starts at most ten times a second. A negative cache was the alternative; it does nothing against random keys.

## Unknown parameters

A list of refused parameters would silently ignore the next one that OpenAI adds, and every typo. So the lists name
what is harmless, and the rest gets a 400. The openai packages, LangChain and LiteLLM needed no exception.

## A saturated coordinator

The figures above had a fake pool and a fixed rate. With `cheap-layers.toml`, real workers are faster than
the coordinator, so its event loop never idles and one iteration takes 0.1 to 0.3 s. Everything that does
one step per iteration then collapsed. Each row adds one change; one run each, on a shared machine.

| Change | Running streams of 5,000 | Tokens/s | What the run showed |
| --- | --- | --- | --- |
| none | 420 to 690 | about 7,500 | uvloop accepts one connection per iteration: 20 a second. Clients timed out. |
| Accept up to 128 per iteration | 1,300 to 1,700 | 4,850 | No admission for tens of seconds, and over 100,000 refusals. |
| A GIL switch interval of 0.1 ms, one INSERT per commit | 2,250 to 2,570 | 5,670 | The same. My guess that SQLite's thread was starved explained little. |
| Up to 16 commits at once | 4,760 to 4,880 | 9,120 and 8,770 | A commit of 63 requests spans about six iterations, and there was one at a time. |

On an idle 32-core machine, the last row's code with a few smaller savings (bd0bc76) streamed 11,968 tokens/s.
Those savings, among them no timeout object per token, were not measured alone: the shared machine gave
7,700 for them, so its noise is larger than their effect.
