# A message that ended in an added character lost its end-of-turn token

Found by an independent tester (a model) of the fix for quoted reasoning tags. No release had it.

**How it showed.** With `€` as an added token, the `<|im_end|>` after the message `5€` was encoded as plain text.

**Cause.** The second marker follows a token's first character. For a token of one character it preceded the template's next
token, which then counted as quoted.

**Fix.** Such a token gets only the first marker.

**Test.** `test_added_character_at_the_end_leaves_the_next_control_token` in `tests/models/test_literal_text.py`.
