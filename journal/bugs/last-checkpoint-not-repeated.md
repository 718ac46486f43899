# A stream that ended during a store outage was never saved

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A later resume on another coordinator generated every token again, and reported other `cached_tokens`.

**Cause.** A request became idle when its last checkpoint was queued, and nothing repeated a failed write of an idle request.

**Fix.** The supervision repeats such a write for as long as the request is cached, which is up to five minutes.

**Test.** `test_last_checkpoint_is_repeated_after_a_store_outage` in `tests/gateway/test_store_outage.py`.
