# `--join-file` lost to `join` in the TOML file

**Found by.** An independent tester (a model) of the manual.

**Symptom.** The worker sent the file's revoked token.

**Cause.** The two keys were merged separately, and `join` has precedence.

**Fix.** The option discards the file's `join`.

**Test.** `test_join_file_option_overrides_the_token_in_the_file` in tests/desktop/test_config.py.
