# A long string with `maxLength` ended with an error

Suspected by an independent tester (a model) of checkpoints and schemas.

**How it showed.** "too many states", at token 13,469.

**Cause.** Each position of a counted string adds lexer states, most of them for tokens that a mask only tries.
llguidance frees none, and allows 250,000.

**Fix.** At that limit the matcher is rebuilt from its tokens, which needs one state for each byte. The new limit is
higher by that count. The masks stay the same.

**Cost.** One replay, without masks, each time that the limit is reached.

**Test.** `test_string_outlasts_the_limit_on_lexer_states` in `tests/models/schemas/test_limits.py`.
