# A stream waited for a slot that its response already had

**Found by.** An independent tester (a model) of the keys' limits. Three background responses were streamed through two coordinators,
and their concurrency limit was lowered to 1. One response's streams ended after 28 s on one coordinator and 42 s on the other.

**Cause.** Only a key's oldest waiting resume on each gateway tried again. If two gateways had queued the same requests in different
orders, a request that got its slot on one of them stayed behind unrelated ones on the other.

**Fix.** A waiting resume also tries while another gateway lists its request, according to the last attempt's read. The check of the
limit is unchanged.

**Rejected.** Attempts in rotation would lose the resumes' order, and take 0.5 s for each waiting one.

**Test.** `test_waiting_resume_joins_a_request_that_gets_its_slot_on_another_gateway`.
