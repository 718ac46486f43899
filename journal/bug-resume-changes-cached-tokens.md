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
[sequence log](bug-sequence-log-loses-usage.md) now has the count. A new leader repeats it with a first token, and saves it
with the output's usage. A resume that finds no stored token takes the count from that usage, which costs it one read.

**Still open.** The count is lost if no copy survives: the store refused it, and its coordinator and leader fail either together with
the log's holders, or over 30 s after the answer while the store still refuses writes, and the coordinator's usage file lacks it. The count is
unknown at the admission, so the only remedy is to withhold the end of every answer while the store fails. Reporting 0 whenever the
save is unconfirmed was rejected: that value is wrong, and an unconfirmed commit may still be applied.

**Tests.** `test_repeated_run_has_the_cached_token_count` in `tests/leader/test_logprobs.py`,
`test_successor_repeats_the_cached_token_count` in `tests/simulation/test_orphaned_outputs.py`, and
`tests/gateway/test_several_gateways.py`, which has the expected failure.
