# A word boundary failed a valid string of 1,500 characters

Found by an independent tester (a model) of the fix for ECMA-262's `\b`. No release had it.

**How it showed.** Under `.*\bfoo\b`, a valid answer with a long first line ended with `generation_failed`.

**Cause.** That fix writes `\b` as lookarounds. They select the backtracking engine, which stops after a million steps.

**Fix.** A schema without other lookarounds or backreferences is validated by the linear-time engine, whose `\b` is ECMA-262's.
The others get 20 million steps. A higher limit alone was not enough: 20,000 characters then took 20 s.

**Test.** `test_word_boundary_allows_a_long_string` in `tests/models/schemas/test_limits.py`.

**A second case.** A lookaround in another pattern selected the backtracking engine for the whole schema. In a schema with both, each
`pattern` now has its own validator: `test_word_boundary_allows_a_long_string_beside_a_lookaround`. Dropping a leading `.*` would
have passed that test too, but only for that pattern. One pattern with both still backtracks, within the documented CPU time.
