# A batch line continued the cache of another prompt (WA2)

**Found by.** An independent tester (a model) of exactness, on real processes.

**Symptom.** The chat template had the date. After a restore across midnight, a running line was wrong from its third token. Later requests reused its blocks, and were wrong too.

**Cause.** A line's id depends on its batch and index, but its prompt depended on the time of its preparation. The new leader adopted the old sequence from a
worker's log, and attached the new prompt to it by the id alone.

**Fix.** The router submits a request under its *content id*: the request id, and a digest of the prompt and the sampling parameters. Leaders, samplers and
workers know no other name. A line's prompt also no longer depends on the time of its preparation.

**Rejected.** A digest in the sequence log, compared at the adoption. The leader has six more tables by request id, and the router matches tokens by it
([the audit](../results-audit.md)). Each would have needed the comparison.

**Cost.** One hash of the prompt for each opened stream, and 17 bytes in each run of tokens between coordinators.

**Test.** `tests/gateway/test_content_ids.py`.
