# A worker could drop microbatches beyond its queue's limit

**Found by** a model that read the code. It was not seen on real processes.

**Cause.** Overdue streams get microbatches beyond the budget's count, so the leader had no limit, but a worker queues 1,024.
A dropped microbatch stalls the pipeline until a revocation.

**Fix.** The leader has at most 256 microbatches of each route in flight.

**Test.** `test_stalled_stage_receives_no_more_microbatches_than_its_queue_holds`.
