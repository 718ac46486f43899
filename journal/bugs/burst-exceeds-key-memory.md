# A burst passed the limit on a key's open tokens

**Found.** An independent tester (a model) of request histories, with 67 simultaneous requests of 128 choices and 7,800 prompt tokens.

**Cause.** A request was checked before its tokenization, and counted only after its save. The periodic recount also dropped the requests that began during it, which still let 36 in instead of 34.

**Fix.** It is checked again after the tokenization, and counts from then on, also through a recount.

**Tests.** `test_simultaneous_requests_of_a_key_share_its_memory_limit` and `test_request_that_begins_during_a_recount_keeps_its_memory` in `tests/gateway/test_request_costs.py`.
