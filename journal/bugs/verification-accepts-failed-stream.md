# `verify_streams` accepted a stream that had to fail

Suspected by an independent tester (a model) of checkpoints and schemas.

**How it showed.** A stream that continued after an invalid value passed, if its next token was the unconstrained one.

**Cause.** After a `GrammarError`, verification sampled without the grammar. It assumed that an earlier token was wrong.

**Fix.** No token is correct at such an index. This costs nothing.

**Test.** `test_verification_refuses_a_token_after_a_violation` in `tests/models/test_constrained_sampling.py`.
