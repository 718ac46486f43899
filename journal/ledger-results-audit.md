# Does each of the ledger's results name its job?

After a stale sampler result had changed a token, a model read every place in `ledger/` and `gateway/requests/` that matches an asynchronous result with its
cause. A request's id alone is safe only where it is never reused. Interactive and background ids are 128 random bits. A batch line's id is derived, and returns if the line is admitted again.

| Result | Matched by | Finding |
| --- | --- | --- |
| `LedgerReply` | A call id that one gateway process never reuses | Safe. A repeated call keeps its id, and an old connection delivers nothing. |
| `FlushReply` | A flush id, within one session | Safe. The next ledger's ids restart, but so do its sessions. |
| An interactive grant or refusal | The request id and the serial of the gateway's last status | Safe. One counter numbers all statuses of a process, also for a generation that is created again. |
| A background grant | The request id, in the order of one connection | Safe. A gateway that has reported an end ignores updates without that serial. |
| An update with `has_gap` | The request id | Safe. It only causes a repeated report. |
| The tokens of a `Report` | The request id and the token index | Safe if an id has one record, since tokens follow from the record. That holds for a line only because its prompt and seed are the same at each admission. A restored store refuses the old pool's gateways. |
| A report of `failed` | The request id, and the gateway that has the grant | Safe. A former holder's failure is ignored. |
| A report of `abandoned` | The request id | Safe. Only the admitting gateway sends it, for a random id. |
| The cancellation of a running admission | Its first request id, within one session | Safe. A session gets each admission once. |
| The state in a read's reply | The request id; a lower token count is ignored | An older state with the same count can replace a newer one. It carries no grant and cannot replace a final phase, so at most a poll says `queued` until the next update. |
| A state that the loader has read | The request id | **Changed.** A late report could start a read while the same line was admitted again, and the result would have replaced the newer request in memory. The loader now drops it. Found by reading only. |
| Chunks that a gateway has read | The request id and the chunk index | Safe. A chunk is written once, and is used only if it continues the known tokens. |
| A record for an assignment | The request id; the newest update applies | Safe. |
| `ChargeGrants` | The request id | Safe. Only interactive requests have unstored grants, and a repeated charge takes the maximum. |
| A commit without an answer | A random id in the head | Safe. |
| An entry of the expiry index | The request id, then the state's own time | Safe. |
| An eviction from memory | The object's identity | Safe. |
