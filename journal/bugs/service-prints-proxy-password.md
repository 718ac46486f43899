# `layerpool service` printed a proxy's password

A lead from a model's review, reproduced by the test below.

**How it showed.** A password with a `/` went into a definition that every account can read.

**Cause.** The pattern for credentials ended at the first slash.

**Fix.** Any `@` after a scheme or a user name marks the value as secret.

**Tests.** `test_passwords_with_a_slash_are_omitted` in `tests/desktop/test_service.py`.
