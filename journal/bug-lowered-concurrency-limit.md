# A lowered concurrency limit ignored running requests

**Found.** A lead from reading the code, which a test confirmed: four streams kept running under a limit of one.

**Cause.** Slots were checked only at admission, at a resume and after a lease's expiry.

**Fix.** A new or lowered limit starts the same check as an expiry. The excess requests wait for a slot, as resumes do.

**Cost.** Those streams pause, and replay if their cache has gone meanwhile.

**Tests.** `test_requests_above_a_lowered_concurrency_limit_wait` in `tests/gateway/test_reservation_release.py`.
