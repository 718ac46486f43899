# Resumes passed the daily limit without a bound

**Found.** It was documented. An independent tester (a model) of request histories closed and resumed six streams, and used 438 of 100 tokens.

**Cause.** A disconnection released a reservation, although the request could still resume.

**Fix.** An interrupted request keeps its reservation in the store. Usage and all reservations together stay within two daily limits and a margin of one more. A new request gets all that is left while the interrupted ones hold at most one limit. Within the margin it gets `headroom² / (4 × margin)` tokens. The chat's Stop releases its stream, which then neither resumes nor counts.

**Still open: the excess is not zero.** An earlier version of this page blamed the chat's Stop. That was wrong: since Stop sends a release, keeping every other reservation would give no excess, refuse no resume, and let the user ask again. What prevents it is another promise, that a reservation ends when its client disconnects or its coordinator dies. Request A reserves the whole limit and is interrupted. Request B must then get the whole limit, and A must still resume to its end. So no bound is below two limits. If B is interrupted too, admitting anything takes more than two. Keeping reservations instead would block a key for an hour after one Stop in any other chat program, and after each crash.

**The margin.** Any positive margin gives a bound, but a smaller one refuses sooner. With 2,000 tokens a day, requests that each reserve all they can get are admitted 25 times with a margin of 0.25, 29 times with 1/3, and 32 times with 0.4. The existing test demands 30. A margin of 0.4 was built and undone, because it [shortened ordinary answers](closed-streams-shorten-answers.md).

**Rejected.** Refusing the oldest resumes breaks the promise that streams resume. Granting half of the headroom leaves nothing after about ten disconnections.

**Cost.** A client that closes many streams without releasing them gets shorter answers, and at last a 429, until they expire. In the case above, the third answer has at most 500 tokens.

**Tests.** `test_excess_of_resumes_is_bounded`, `test_released_streams_lower_no_later_answer` and the expected failure `test_resumes_stay_within_the_limit` in `tests/gateway/test_token_budget.py`; `test_stop_releases_the_answers_daily_tokens` in `tests/dashboard/test_chat.py`.
