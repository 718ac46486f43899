# With two pipelines, a freezing worker paused streams without end

An independent tester (a model) of the core suspected it from the code.

**How it showed.** Four workers formed two pipelines, and one froze for 4 s in every 12. Seven of eight freezes paused
streams for about 4 s, often while the other pipeline was idle. With one pipeline, the pauses ended after the second freeze.

**Cause.** The worker's pipeline could not hold the model without it, so its exclusion ended at once. The gateway saw a
serving pipeline, and kept sending it requests.

**Fix.** A pipeline's load says whether an owner has failed twice in a row, and the gateway counts that as 64 requests.
The same run has two pauses.

**Not the cause here.** That a split gives the worker to a new leader without its failure record. The layout never changed in
this run; a split was not tested.

**Cost.** That pipeline's healthy workers take only the overflow, until a minute has passed without a failure.

**Open.** A stream that already runs there pauses at each failure until it ends, since no stream changes pipeline by plan.

**Tests.** `test_new_requests_avoid_a_pipeline_whose_worker_keeps_freezing`; for the open part,
`test_running_streams_leave_a_pipeline_whose_worker_keeps_freezing`.
