# A deadline in admitted tokens

**Problem.** The waiting queue had a fair clock and three promotions that rewrote a sequence's priority: for overdue requests, for overdue streams, and for keys with
little cache. Three waits had no bound while the cache was full.

**Decision.** A sequence's deadline is the tokens admitted so far, plus twice its own uncached tokens, plus for a new request twice those that its key has queued.
That replaces the clock and the two promotions of overdue sequences. It has no constant in seconds, so it holds at any speed of the pool.

A deadline in seconds, as [reconciler.md](reconciler.md) proposed, becomes first come, first served at its bound, and one key's burst then delays all others.

**The third promotion stays.** Interrupted streams must precede new requests after a crash, but not if one key's streams are the reason that they are interrupted. That depends on the keys'
shares of the cache at that moment, which also select the victims.

## A key's burst

The first deadline had a flaw. A burst without competitors is admitted at twice the rate of its deadlines, so its last request ended up far ahead of the clock: after 49 of 50
requests of 500 tokens, 50 later ones of other keys could pass it. The clock now advances to the start of the queue's head, as the virtual time of WF2Q+ does.
A request also starts from its key's last queued deadline, and no longer from the sum of its key's queued tokens, so a key with under half of the traffic accumulates no delay.
In the queue model, 12 cases: work -0.1 ± 0.1, first token at p99 0.98 times.

## Turns

The longest pause of a preempted stream in `measure_max_pause_s`, for six seeds each with 3 and 6 other keys:

| Order | Longest pauses (s) | Over 60 s |
| --- | --- | --- |
| 0.4.0 | 30 to 68 | 1 |
| Deadline; after 30 s it displaces a stream that has run for 30 s | 31 to 83 | 5 |
| The same, first come, first served | 59 to 109 | 8 to 10 |
| The victim has run for ten times its replay | 31 to 72 | 4 |
| **The same after 20 s** | 21 to 59 | 0 |

First come, first served is worst, probably because a long stream at the head keeps several short ones out of memory that they would soon free.
These waits arise because requests are admitted with 48 tokens of reserve, and then grow to several times their size.

Replays that have memory are still prefilled shortest first. By deadline, five long streams resumed before short ones that had been preempted again.

## Other results

- A new request's own tokens six times instead of twice lowered the median first token by about 7% in the queue model of [route-division.md](route-division.md). But a prompt of 9,400 tokens
  then waited behind over 200 short ones for memory.
- A key with fewer than 8 streams becomes dominant once the head has lacked memory for 15 s. The test's request then starts after 24.5 s instead of 57 s; 9.5 s of that is its prefill.

## Queued requests under a full cache remain

In `test_queued_requests_start_after_a_repair_while_the_cache_is_full`, 40 requests need 600 entries for 50 s each, and the cache holds 4,492. That is
40 * 500 * 50 / 4,492 = 223 s at their mean size. All can have a token within 60 s only if running streams give up their cache, which turns one wait into pauses and replays.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Order of service

| Rank | Sequences | Among them |
| --- | --- | --- |
| 1 | Interrupted streams: replayed, preempted or resumed | Memory by deadline, and prefill shortest first. They take the cache of requests without a token. |
| 2 | New interactive requests | By deadline. They take the cache of batch requests. |
| 3, 4 | The same two kinds of batch requests | They at most double the token gap of interactive streams. |

A **deadline** is counted in admitted tokens. A sequence lets later ones pass for twice its uncached tokens. For a new request, those count from
the last deadline that its API key has queued, and the clock never lags behind the queue's head. So short prompts go first, keys take turns, and every wait is bounded.

On the decode route, a prompt that is much shorter than the one in progress shares the prefill with it. While a request
lacks memory because of sequences older than its wait, much smaller ones go past it. When memory runs out,
preemption takes the cache of unread sequences first, then of batch requests, then of those without
a token, then of the newest. A request fails if it keeps exceeding the whole cache while no layer moves.
Streams that no plan holds together take turns: after 20 s, a preempted one displaces a stream that has run for ten times its own replay.

An API key whose streams dominate the cache loses its rank: requests of keys with much less go before its
interrupted streams if both fit, and may take the cache that it holds beyond its share.
If only moves and standbys keep such a request out, and the dominant keys hold
under 75% of the cache, it first waits for up to 20 s. A key with fewer than 8 streams is dominant only once the queue has stood for 15 s.
