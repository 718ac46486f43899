# Audit: how a worker matches results to their jobs

A stale sampler result once answered a newer job with the same request id and token index. This lists every place in `worker/` that matches a result, a cache update or a job by an id or an index.

Two facts carry most rows. A sequence id contains the epoch that created it and names one list of tokens, so an entry depends on its layer, sequence id and position alone.
And between two fences, the scheduler issues a decode row for each position once, since it commits every result or revokes the epoch.

## Fixed

| Place | Matched by | Finding |
| --- | --- | --- |
| `CacheFollower._receive_updates`: `CacheLengths` | The source's address | The answer had no ownership check. If another worker had taken that address, its empty lengths ended a catch-up, and the former owner could free entries that the new one lacked. That costs a replay, and no wrong token. The connection now checks the peer's name (`test_another_worker_at_the_former_owners_address_ends_no_catch_up`). |
| `WorkerNode._release_sequences`, `PagedCache.truncate_extent` | The ids of a job's rows | A prefix that a discarded microbatch still read could be freed, and its blocks reused. Its result was dropped, but with checksums it would count as a memory fault. Blocks now stay while a job reads them (`test_prefix_that_the_leader_frees_under_a_job_is_no_fault`). |
| `WorkerNode._handle_assignment`: cancellation | The order of `jobs` | The first job could end early before its successor was cancelled, which then read entries that nobody had written. Jobs are now cancelled last first. Found by reading; the window is one switch of threads, and has no test. |

## Examined, and unchanged

| Place | Matched by | Why it holds |
| --- | --- | --- |
| `handle_cache_update` from a named standby | Name and unrevoked epoch, without ownership | The stamp shows that the standby has applied the last fence. What it has from a void microbatch lies past the committed end of an id that never continues, and is computed from that id's own tokens. The lead that no simulation reaches this is outdated: `tests/simulation/standby_sources.py` delivers wrong entries of every stale job to all workers. Seeds 400,000 to 400,119, with checksums and half of them with drafts, accepted 146 such updates, kept every invariant and failed no checksum. |
| `handle_cache_update` from an owner; `apply_segments` | Stamp; sequence id and position | It validates again after each wait. A present prefix is never replaced. |
| Pulls and weight chunks | Order on one connection | A cancelled request closes the connection. An update names its own positions, and weights have a digest. |
| `Source.requests` | Order on one connection | Cleared with the connection, which a revocation closes. |
| `Subscription.queue` | Positions | Entries are read when they are sent, within the present lengths. A revocation closes the connection first. |
| `Backlog`, `PullTracker` | Layer and sequence id | They only select what to pull. Sequence indexes are looked up again at each use. |
| `WorkerNode._queue`, `_blocked_ids`, `PromptDemand` | Microbatch id, which a new leader starts at 0 | A leader issues nothing until every owner has answered its fence. That drops the old entries, and later ones fail their stamp. |
| `finish_job` | The `Job` object | A revocation cancels it, and waits for its end. So the newer stamp on its output is of the same revocation. |
| `Job.sequence_indexes` | Index, which is reused | No index is freed while a job writes it: in the replicas by `_get_written_ids`, in the prompt cache by the demand of unfinished microbatches. `release_holdings` and `expire_entries` wait for all jobs. |
| A job that relies on a running one | Equal layer objects, and sequence id | Jobs run in order, are withdrawn last first, and a failed one stops its successors. |
| `DraftTable` | Sequence id and start | This has the form of the sampler's bug, but no second draft has the same start between two fences, and a fence or a freed block removes the draft. It would break if the scheduler ever repeated a decode row without a fence. |
| `_apply_fence` | Epoch and leader incarnation | After a restore an epoch can recur, but not with the same incarnation. An unknown base clears the cache. |
| `SequenceLogReplica` | Sequence id and token index | A new copy starts at index 0, or continues the log that this worker exported. An update after a gap is dropped. |
| `PrefixQuery`, `FenceReport` | Stamp and stage | They state lengths at the time of the answer, and the leader validates the stamp. |
| `_locate_weights` | Layer | A late answer only names older sources. |
| Loader, scrubber and page populator | Object identity | Each compares the download, the array or the layer's cache after every wait. |
| Speed, model, peer and transfer probes | Their own index or id | A result repeats the id of its request. |
