# A word boundary failed a valid string of 1,500 characters

Found by an independent tester (a model) of the fix for ECMA-262's `\b`. No release had it.

**How it showed.** Under `.*\bfoo\b`, a valid answer with a long first line ended with `generation_failed`.

**Cause.** That fix writes `\b` as lookarounds. They select the backtracking engine, which stops after a million steps.

**Fix.** A schema without other lookarounds or backreferences is validated by the linear-time engine, whose `\b` is ECMA-262's.
The others get 20 million steps. A higher limit alone was not enough: 20,000 characters then took 20 s.

**Test.** `test_word_boundary_allows_a_long_string` in `tests/models/schemas/test_limits.py`.

**Open.** A lookaround in another pattern of the schema still selects the backtracking engine for all of them, which fails on lines
of many thousand characters: `test_word_boundary_allows_a_long_string_beside_a_lookaround`, an expected failure.
