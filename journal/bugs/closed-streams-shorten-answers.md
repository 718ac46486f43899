# Closed streams shorten a key's later answers

**Found.** An independent tester (a model) of the fixes to keys' limits. A key with 2,000 tokens a day closed two streams that had no `max_tokens`. Its fourth request for 100 tokens got 63, and its fourteenth got 1, with 783 tokens used. Release 0.3.0 gave whole answers.

**Cause.** Interrupted requests count for the [bound on resumes](resumes-exceed-daily-limit.md) until they expire. After two that each reserved the whole limit, new requests can use only the bound's margin, which had been lowered from one limit to 0.4.

**Fix.** The margin is one limit again, so the bound and its test are back at three limits. The same key gets ten whole answers, and uses 1,523 tokens.

**Still open.** Later answers are shorter, and sooner with each further closed stream. Any bound does that, unless it refuses a resume. A client avoids it by sending `max_tokens` or a release.

**Rejected.** Two other rules were computed without a pool. Each only postpones the effect, at a cost:

| Rule | Closed streams with which the test first fails | Closed streams of 200 tokens until a 429, at 2,000 a day | Bound on a day's usage |
| --- | --- | --- | --- |
| The current one | 3 | 72 | 3 limits |
| A `max_tokens` within half of the headroom is granted whole | 5 | 60 | 3 limits |
| Used tokens do not lower the headroom | 8 | 121 | 4 limits |

No rule can pass for every count. An admission cannot know whether its stream will be closed, so under a bound the grants must tend to zero.

**Tests.** `test_closed_streams_leave_half_of_the_limit` in `tests/gateway/test_token_budget.py`. Its case with three streams is an expected failure.
