# A reload lost the chat's running answer

**Found.** An independent tester (a model) of the fixes to keys' limits. With a daily limit, five of six reloads and returns by Back ended in a 404.

**Cause.** Two fixes combined: a hidden page closes its chat, and closing the chat released its stream, as Stop does.

**Fix.** A hidden page only disconnects. Stop, a new conversation and a sign-out still release.

**Cost.** The answer of a closed tab counts as interrupted until it expires.

**Tests.** `test_reload_resumes_the_answer_of_a_key_with_a_daily_limit` in `tests/dashboard/test_chat.py`.
