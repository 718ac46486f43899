# A request that ended during an admission was not counted

**Found.** An independent tester (a model) of request histories once saw a key use 152 of 150 tokens, without a resume or a fault.

**Cause.** An admission read the usage once and the reservations twice. A request that began, ended and was saved on another gateway in between was in neither. The test forces this order; that the tester's run had it is an inference.

**Fix.** A reservation is a commit that fails if the key's usage or reservations have changed since they were read.

**Cost.** An admission repeats after a conflict. Simultaneous admissions of one key on one gateway share their commit.

**Tests.** `test_request_that_ends_during_an_admission_counts` in `tests/gateway/test_token_budget.py`.
