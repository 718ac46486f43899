# A lowered concurrency limit ignored running requests

**Found.** A lead from reading the code, which a test confirmed: four streams kept running under a limit of one.

**Cause.** Slots were checked only at admission, at a resume and after a lease's expiry.

**Fix.** A new or lowered limit starts the same check as an expiry. The excess requests wait for a slot, as resumes do.

**Incomplete first fix.** An independent tester (a model) of request histories polled four background responses through a second coordinator, and all kept generating under a limit of one. Each gateway skipped the requests that another one listed. Such requests now keep their slots in the order of their hashes, which is the same on every gateway.

**Cost.** Those streams pause, and replay if their cache has gone meanwhile.

**Tests.** `test_requests_above_a_lowered_concurrency_limit_wait` and `test_lowered_concurrency_limit_applies_to_responses_on_two_gateways` in `tests/gateway/test_reservation_release.py`.
