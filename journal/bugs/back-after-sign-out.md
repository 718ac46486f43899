# Back restored a signed-out session

Found by an independent tester (a model) of the dashboard.

**How it showed.** With the dashboard twice in a tab's history, a sign-out on the later page left the earlier one working,
with its key and its chat.

**Cause.** The browser's back-forward cache keeps a page's memory, and the page ignored its return.

**Fix.** A page saves its text and closes its session when it is hidden, and reloads when it comes out of that cache.

That was enough for Chromium. In Firefox the test still failed: the earlier page found the key in session storage, which
the later page had cleared. So each sign-in has a random id, a sign-out lists it in local storage, and a page refuses
credentials with a listed id. The list holds nothing else.

**Tests.** `test_back_restores_no_session`, which failed in both browsers, and
`test_back_keeps_the_chat_without_a_sign_out` in `tests/dashboard/test_sign_out.py`.
