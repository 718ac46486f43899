# 4,096 closed streams blocked a key

**Found.** An independent tester (a model) of request histories. After 64 closed streams with 64 choices each, a key that had used 8,726 of a billion daily tokens got a 429 for every request.

**Cause.** A key's reservations are one stored value, with at most 4,096 entries, and an [interrupted request](resumes-exceed-daily-limit.md) keeps its entry until it expires.

**Fix.** From 2,048 interrupted requests on, a cleanup merges all but the newest 1,024 into one entry with their sum. It has an index key of its own, so it expires like a request that was written at that time.

**Cost.** A merged request counts for the bound on resumes until then, even if it ends. That lowers no answer while the sum is below one daily limit.

**Open.** Above that sum, requests that have ended or were released still shorten answers, although a key should get what it has left: 728 instead of 907 tokens in the test. It needs over 2,048 interrupted requests of one key. A fix must keep each merged request's id and check it at every shortened admission, without a bound on their number; it was not built.

**Tests.** `test_more_closed_streams_than_reservations_block_no_key` and the expected failure `test_released_streams_lower_no_answer_after_a_merge` in `tests/gateway/test_token_budget.py`.
