# A result names its job: the leader, the samplers and the router

**Problem.** Two wrong tokens came from matches by a request id, or by that and a token index ([sampler](bugs/stale-sampler-result.md),
[cache](bugs/cache-of-another-prompt.md)). This lists each place between the gateway and the workers that matches a result. It comes from reading the code.
The [workers](worker-results-audit.md) and the [ledger](ledger-results-audit.md) have lists of their own.

| Place | Matched by | Finding |
| --- | --- | --- |
| `ParameterTable.record_results` | Request id and index | Wrong token. Now by job id. |
| The same, across two terms of one process | The handler of the pipeline's id | A result of the old term could answer the new one. Job ids are unique in the process. |
| `SamplerProcess`, awaited jobs | Request id and index | A stale result hid the loss of the newer job, whose stream then stalled. Now by job id. |
| `SamplerThreads`, incremental jobs | Content id, and the count of known tokens | Safe: equal content has equal tokens, and another count rebuilds the sampler. |
| `Speculator.set_draft_sampling` | Index and the draft's tokens | Safe, once those are the tokens that the job had. |
| `ModelDrafter.record_result` | One job at a time, and sequence ids, which are never reused | Safe. Each term has its own process, and no token depends on a draft. |
| `SequenceTable.attach_request`, adoption | Request id | Wrong tokens. Now by content id. |
| `RequestTable`: outputs kept for 60 s, grants, adopted cached counts | Request id | A second prompt got the first one's output, without any restore. Now by content id. |
| `LogprobTable`, also for rows in flight | Request id and index | The same. Now by content id. |
| `PipelineLeader`, subscribers | Request id | Two gateways with different prompts shared one output. Now by content id. |
| `Router.handle_leader_message` | Request id and index | Late tokens of a closed stream reached the next prompt. Now by content id. |
| `PrefixCache` | A hash chain of the cache group and the tokens | Safe, once an adopted sequence is claimed only by its own prompt. |
| `InFlightTable.record_result`, `Scheduler._commit_microbatch` | Epoch, microbatch id, route, and the sequence's identity | Safe: a revocation discards all microbatches, and a term reuses no id. |
| `HandoverTable.record_lengths`, fence reports | Epoch, stage and sequence id | Safe: a readmission gives a new sequence id. |
| Peer tests, transfer tests, model probes | Their own ids | They affect no token. |

A late `RequestFailure` can still end a newer stream of the same content. That is an explicit error for an interactive request, which resumes.
