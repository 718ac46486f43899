# A resume changed `cached_tokens`

**Found by.** An independent tester (a model) of the clients.

**Symptom.** The last event had 0 instead of 224 in 18 of 20 resumes on another coordinator.

**Cause.** The leader repeated tokens without the count.

**Fix.** The leader keeps the count, and a gateway takes it only with the first token. A request with logprobs
saves it in an early checkpoint.

**Incomplete first fix.** With two pipelines, a random load still found 1 difference in 43. The stored request
named the pipeline that was selected before prefix affinity moved it, so an early resume computed it on both.
Affinity now applies before the request is saved.

**Still open.** If a gateway and the leader both fail before any token is saved, the request is computed
again, and the count is that of the new computation.

**Tests.** `test_repeated_run_has_the_cached_token_count` in `tests/leader/test_logprobs.py`, and
`tests/gateway/test_several_gateways.py`.
