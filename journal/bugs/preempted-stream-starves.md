# A preempted stream was passed without a bound

**Found by** the promise check, with seed 705: a cache of 4,492 tokens for one busy key and six others.

**Symptom.** A stream of 419 tokens paused for 148 s. In the history, that key's streams resumed in the order of their length, some of them several times.

**Causes.** The scheduler alone shows both under a similar load, with a token gap of 0.14 s.

| Cause | Fix |
| --- | --- |
| Interrupted streams went shortest first. A resumed stream is the newest, so it was soon preempted again, and again preceded the longer ones. | While the queue's head lacks memory, streams without a token for 15 s go first, in the order of their last token. |
| Whenever memory had become free for such a stream, other keys' requests of up to 8,192 tokens went before it. That rule was meant to share the prefill, but it gave them the memory. | They go first only if they fit beside the stream. They still take the cache of a key that holds more than its share. |

| Other keys, token gap | Longest pause of 4 seeds, before | With the first fix | With both |
| --- | --- | --- | --- |
| 3, 0.14 s | 81 s | 51 s | 51 s |
| 6, 0.1 s | 80 s | 77 s | 42 s |
| 6, 0.14 s | 120 s | 120 s | 55 s |
| 10, 0.14 s | 140 s | 135 s | 77 s |

One run of seed 705's load on real processes, without faults, then had a longest pause of 24 s beside 71 preemptions. Its queue took 128 s;
the check's timeout was raised for that measurement.

**Cost.** With six other keys and 0.14 s, their requests waited 14 s on average for a first token, against 12 s. Throughput changed by under 3% in the mean of each row.

**Open.** A stream still waits until running ones end, and a queued request until earlier ones do. Either can exceed the 60 s after a repair: seed 705's queue took 261 s.
Only time slicing would bound that, and it was rejected on paper. Every waiting sequence would be computed again each minute, at the expense of a running one.
A full queue has 1,024 prompts, so a pool whose prefill of them takes over 60 s cannot meet the bound in any order. Refusing them instead breaks the promise
that only a full queue causes a 429.

**The check.** Its recovery rule had exempted such queued requests. It no longer does, so seed 705 fails it.

**Tests.** `tests/scheduler/test_overload.py`, with the expected failures `test_queued_requests_start_after_a_repair_while_the_cache_is_full`
and `test_preempted_stream_advances_after_a_repair_while_the_cache_is_full`.
