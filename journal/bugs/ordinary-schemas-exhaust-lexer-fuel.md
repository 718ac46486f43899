# Bounded multiples and counted patterns failed on valid answers

Found by an independent tester (a model) of checkpoints and schemas.

**How it showed.** "too many expressions constructed" for `multipleOf: 100` with a `maximum`, and for `.{1,1000}`.

**Cause.** A mask had fuel for about 10 ms. A bounded multiple needs a search of each remainder at each digit, and an
ambiguous count needs each of its values in each state.

**Fix.** A mask has 100 times that fuel. A divisor's trailing zeros are matched as text. Validation alone enforces a
bounded divisor whose other digits exceed 1024, and ambiguous counts above 1,000 (`models/schemas/repetitions.py`).
Stored requests get the fuel, and keep their rules.

**Failed attempt.** More fuel alone. A bounded `multipleOf` of 50000 still failed, and one of 86400 took 27 s.

**Cost.** With SmolLM2's vocabulary, single masks of such schemas took up to 0.4 s.

**Tests.** `test_bounded_multiple_is_enforced` and `test_ambiguous_count_allows_a_valid_string` in
`tests/models/schemas/test_limits.py`.
