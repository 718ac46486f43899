# A poll had fewer tokens than an earlier one

**Found.** An independent tester (a model) of request histories saw it under random faults, and a tester of fixes reproduced it. The only coordinator's disk was full while a background response streamed, and the pool was then killed. A poll had 786 tokens before the restart, and 1 after it.

**Cause.** Without the store, [only the count of the sent tokens is saved](full-disk-stops-background-streams.md). A cancellation waited until that many were generated again, but a poll returned those that existed.

**Fix.** Each lookup of a request adopts the count from the gateway's disk, and a poll waits for that many tokens.

**Cost.** After such a crash, the first poll takes as long as their generation, and gets a 503 if that stalls. A response that 0.3.0 admitted has no count, so its polls do not wait.

**Test.** `test_poll_has_the_tokens_that_the_only_gateway_sent_without_the_store` in `tests/gateway/test_sent_tokens.py`.
