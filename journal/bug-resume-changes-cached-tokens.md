# A resume changed `cached_tokens`

**Found by.** An independent tester (a model) of the clients.

**Symptom.** The last event had 0 instead of 224 in 18 of 20 resumes on another coordinator.

**Cause.** The leader repeated tokens without the count.

**Fix.** The leader keeps the count, and a gateway takes it only with the first token. A request with logprobs
saves it in an early checkpoint.

**Incomplete first fix.** With two pipelines, a random load still found 1 difference in 43. The stored request
named the pipeline that was selected before prefix affinity moved it, so an early resume computed it on both.
Affinity now applies before the request is saved.

**Incomplete second fix.** If a gateway and the leader both failed right after a short answer, nothing had saved
the count. The last token now waits for the request's first checkpoint, for up to 1 s and alongside its usage.

**Still open.** If the store refuses that checkpoint too, a resume reports the count of its own computation. The count
is unknown at the admission, so the only remedy is to withhold the end of every answer while the store fails.

**Tests.** `test_repeated_run_has_the_cached_token_count` in `tests/leader/test_logprobs.py`, and
`tests/gateway/test_several_gateways.py`.
