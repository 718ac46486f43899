# Answered requests caused a 429

**Found.** By an independent tester (a model) of the queue's limits. With `max_waiting_requests` 8, one client that sent short requests one after another got a
429 although the queue was empty. With a limit of 32, 16 such clients got 80 in 5 s. Release 0.3.0 does the same. The promise check misses it, because it counts
a request as waiting for 1 s after its first token.

**Cause.** The router added each new stream to the leader's last report, but removed none. A request thus counted until the next report, up to 0.2 s after its
first token or its client's disconnect.

**Fix.** The router subtracts its own streams when they stop waiting. The same clients then got no 429 in 1,364 requests.

**Open.** A request of another coordinator still counts until the next report. Four clients on three coordinators, with a limit of 8, got 2 false 429s in 151
requests. A refusal would have to wait for a newer report; that was not attempted.

A second independent tester (a model, of the clients) found a remainder with one coordinator. A report has the counts of the scheduler's last `refresh_budget`,
which is up to 0.2 ms a sequence old, so it can restore requests that the router had subtracted. Beside 190 streams, eight such clients with a limit of 16 got a 429
for 3 to 5% of their requests, in three runs, and for none with pauses of 0.6 s. No fix was built. The division of pipelines and the routing use the same
`waiting_count`, and current counts for the keys alone would charge a key's former excess to the others. A further field of the report, which the router
subtracts, should work. The expected failure is `test_report_counts_no_request_that_has_its_first_token`.

**Tests.** `test_request_frees_its_slot_before_the_next_report`, and the expected failure `test_outdated_report_of_other_gateways_refuses_no_request`, in
`tests/gateway/test_queue_limits.py`.
