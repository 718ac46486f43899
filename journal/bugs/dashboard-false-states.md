# A crashed desktop was "off", and an empty answer had no note

Found by an independent tester (a model) of the dashboard.

**How it showed.** Taking out a crashed desktop turned "down" into "off", which the manual defines as taken out first.
After an empty answer, the question returned to the input without a word.

**Cause.** "Off" followed from the present drain reasons alone. The chat removed the empty answer together with its note.

**Fix.** A node's record says whether it was in service when it was last seen: with layers, or without a drain reason. The
dashboard and `layerpool status` call such a node down. The chat names an empty answer in its error line.

**Cost.** One write of the node records when a drain ends.

**Tests.** `test_crashed_desktop_stays_down_when_it_is_taken_out` in `tests/dashboard/test_outages.py`, and
`test_empty_answer_returns_the_question_with_a_note` in `tests/dashboard/test_chat.py`.
