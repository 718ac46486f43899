# A few large streams of one key can fill the cache for other keys

**Found by** an independent tester (a model) of the scheduler, without real processes. Release 0.3.0 has the same waits. It is fixed: see [queue-order.md](../queue-order.md).

**Symptom.** One key's streams hold a cache of about 8,500 tokens, and another key sends a prompt of 400. The token gap is 0.25 s.

| Streams of the first key | 2 | 4 | 7 | 8 |
| --- | --- | --- | --- | --- |
| Wait for the first token | 57 s | 37 s | 23 s | 8 s |

**Cause.** A key with fewer than `MIN_DOMINANT_SEQUENCE_COUNT` (8) streams is never dominant, so it is not displaced. The request waits until a stream ends or outgrows the cache.

**No fix was tried at first.** The threshold is deliberate: `test_few_streams_are_not_interrupted_for_another_key` requires it. Without it, each small request
could cost a long stream its whole cache. A displacement after a timeout would bound the wait, but no time was left to test it.

**A related lead is no bug of fairness.** Under lasting overload, a request of a key with 40 clients waited up to 496 s for its first token. In each of
nine runs that key started over three times as many requests as the mean of the other keys, so it waited behind its own requests.

**Test.** `test_small_request_starts_while_few_streams_of_another_key_fill_the_cache` in `tests/scheduler/test_key_shares.py`.
