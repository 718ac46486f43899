# An idle pool answered 429 to every retry of a request with many choices

**Found.** An independent tester (a model) of request histories. With `--max-waiting-requests 64`, `n` = 33 got "32 requests of this API key are already waiting", while none waited.

**Cause.** Each choice counts as a request in the queue, and a key has half of it. Nothing told a full queue from one that is too short.

**Fix.** Such a request gets a 400 that names `n`, as above a key's concurrency limit. The check includes unavailable pipelines, since a retry can succeed once they return; until then the answer remains a 429.

**Test.** `test_choices_that_never_fit_the_queue_get_no_429` in `tests/gateway/test_queue_limits.py`.
