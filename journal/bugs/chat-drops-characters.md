# The dashboard's chat dropped characters of an answer

Found by an independent tester (a model) of the dashboard.

**How it showed.** `2**3 + 4**2` read "23 + 42", `f(**a,**b)` read `f(a,b)`, and the text after an opening fence vanished.

**Cause.** Any two pairs of asterisks on a line counted as emphasis, and a fence's line was assumed to name a language.

**Fix.** A delimiter counts only at the outer edges of words; the same holds for backticks. The rest of a fence's line is
shown above its block. A CommonMark library would not help: it emphasizes inside words too.

**Cost.** Emphasis in text without spaces shows its asterisks.

**Test.** `test_operators_and_a_fence_line_stay_in_the_answer` in `tests/dashboard/test_chat.py`.
