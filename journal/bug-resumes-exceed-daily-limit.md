# Resumes passed the daily limit without a bound

**Found.** It was documented. An independent tester (a model) of request histories closed and resumed six streams, and used 438 of 100 tokens.

**Cause.** A disconnection released a reservation, although the request could still resume.

**Fix.** An interrupted request keeps its reservation in the store. Usage and all reservations together stay within three daily limits: a new request gets at most `headroom² / (4 × limit)` tokens. The chat's Stop releases its stream, which then neither resumes nor counts. The same six streams now use 253.

**Still open: the excess is not zero.** Request A reserves all that is left, and its connection closes. If that was a client's Stop, request B must be admitted; if it was a failure, A must resume to its end. The gateway cannot tell which, so together they pass the limit. Giving B all that is left takes two limits, and admitting anything after B's disconnection takes more.

**Rejected.** Refusing the oldest resumes breaks the promise that streams resume. Granting half of the headroom leaves nothing after about ten disconnections.

**Cost.** A client that closes many streams without releasing them gets shorter answers, and at last a 429, until they expire.

**Tests.** `test_excess_of_resumes_is_bounded`, `test_released_streams_lower_no_later_answer` and the expected failure `test_resumes_stay_within_the_limit` in `tests/gateway/test_token_budget.py`; `test_stop_releases_the_answers_daily_tokens` in `tests/dashboard/test_chat.py`.
