# A burst on several coordinators passed the queue's limit

**Found.** Seed 801 of the promise check, and then an independent tester (a model) of request histories: 24 requests waited with a limit of 8.

**Cause.** A gateway learned of the others' admissions only from the leader's next report.

**Fix.** With several gateways, an admission publishes a claim in the store and then reads the others' counts. Competing claims are ordered by store key, so the queue fills exactly.

**Rejected.** A fixed share for each gateway refuses falsely. One shared counter with conditional writes would starve a gateway on a slow link.

**Cost.** A commit and a read for each batch of admissions, in pools with several coordinators. A gateway notices the first other one up to 1 s after that starts.

**Tests.** `test_burst_on_several_gateways_fills_the_queue_exactly` in `tests/gateway/test_queue_limits.py`.

**A bug in the first fix.** A killed gateway's counts stayed until its lease expired. Seed 801 then gave two false 429s, 11 s after a
kill. A refusal now needs counts that were published after the request arrived, which delays it by about 0.2 s, and counts that
stay unchanged for 3 s are ignored. `test_slots_of_a_failed_gateway_refuse_no_request` shows it.
