# A background response that waited for memory locked its key out

**Found by** an independent tester (a model) of the fixes to batches, on real processes.

**Symptom.** A background response without `max_output_tokens` reserved the rest of its key's daily limit, outgrew a `layerpool limit`, and became
`queued`. In an idle pool, with 2,401 of 30,000 tokens used, the key's short request got a 429, and its batch waited with `daily_token_limit`.

**Cause.** `RequestLedger._wait_for_memory` ended the reservation of a batch line only.

**Fix.** Every request that waits for memory gives up its reservation, and extends it again like an exhausted line.

**Cost.** If the key's other requests use those tokens meanwhile, the response stays `queued` until the next day.

**Test.** `test_response_that_waits_for_memory_yields_its_reservation`.
