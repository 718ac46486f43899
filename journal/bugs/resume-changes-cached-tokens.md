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

**Third fix.** If the store refused that checkpoint too, a resume reported the count of its own computation. The workers'
[sequence log](sequence-log-loses-usage.md) now has the count. A new leader repeats it with a first token, and saves it
with the output's usage. A resume that finds no stored token takes the count from that usage, which costs it one read.

**Fourth fix.** The count is in its coordinator's [usage log](power-loss-exceeds-daily-limit.md) before the first token is sent,
also on a full disk. After a restart, a resume takes it from there even while the store refuses writes. That closes the case
for a pool with one coordinator.

**Still open, and no fix is possible.** The store refuses writes from the admission on, the coordinator fails and stays away, and
the leader and the workers' log lose the output. Take two such runs, in which 32 and 0 tokens were cached. The count is known only
after the request is stored, and a resume sends only an id and an index. The surviving nodes therefore have the same state in both
runs, and give the same answer, which is wrong in one. The first answer would have to withhold its usage until the store returns,
or report 0 for tokens that were cached. Each breaks a promise in every store outage, without any further fault.

**Tests.** `test_cached_tokens_survive_a_crash_while_the_store_refuses_writes` in `tests/gateway/test_usage_log.py`,
`test_repeated_run_has_the_cached_token_count` in `tests/leader/test_logprobs.py`,
`test_successor_repeats_the_cached_token_count` in `tests/simulation/test_orphaned_outputs.py`, and
`tests/gateway/test_several_gateways.py`, which has the expected failure `test_cached_tokens_survive_the_failure_of_gateway_and_leader`.
