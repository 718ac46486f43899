# Held-back tokens lost their log probabilities and offsets

**Found by.** An independent tester (a model) of checkpoints and schemas.

**Symptom.** A response that began with `<t` lacked that token's entry. `text_offset` was [0, 0, 7] instead of
[0, 2, 7] with a stop string that never matched.

**Cause.** Both followed the released text instead of the decoded text.

**Fix.** The first delta carries the entries of the held tokens, and the decoder measures the offsets.

**Test.** `tests/gateway/test_held_tokens.py`.
