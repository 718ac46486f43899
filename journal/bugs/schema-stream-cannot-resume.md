# A long string under a pattern could not be resumed

Found by an independent tester (a model) of checkpoints and schemas.

**How it showed.** With `pattern` and `maxLength`, every resume after about 2,000 characters ended with
`generation_failed`.

**Cause.** Only a mask renews the fuel of llguidance's lexer, and a resume consumed all tokens without one.

**Fix.** A matcher that fails is rebuilt with one mask's fuel for each token (`models/replaying_matcher.py`). Its next
mask can still lack the states that earlier masks had built. Then every mask is computed again, as in the uninterrupted
stream.

**Cost.** In that last case, a resume takes as long as all earlier masks did.

**Tests.** `test_long_string_resumes_with_the_same_masks` and `test_sequence_at_the_limits_resumes_at_every_index` in
`tests/models/schemas/test_limits.py`.
