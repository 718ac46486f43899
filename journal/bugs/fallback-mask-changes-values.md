# The fallback mask changed values

Found by an independent tester (a model) of checkpoints and schemas.

**How it showed.** After `"C:\`, a model that ranked `Users` first and a backslash second wrote `\n`.

**Cause.** When the model's first choice was masked, a second mask removed every token with a backslash, also inside an
escape, and where only an escape can spell a valid character.

**Fix.** That mask now removes a token only if it opens an escape that can spell nothing but printable ASCII which needs
none (`models/escapes.py`). So it excludes a spelling, and no value. New requests store `%schema_v2`. Those with
`%schema_v1` keep their masks: random answers under 790 grammars of 0.3.0 had the same masks as with that release.

**Failed attempt.** Removing the mask. SmolLM2-135M then wrote `\u` escapes in 39 of 40 answers, and 32 reached their
limit of 60 tokens. With the former mask and with the new one, none has an escape, and 2 reach the limit.

**Cost.** A mask for a schema of four properties takes 0.20 ms on average, and took 0.13 ms.

**Tests.** `test_only_a_redundant_escape_is_avoided` in `tests/models/test_constrained_sampling.py`;
`test_grammar_of_release_0_3_0_keeps_its_masks` in `tests/models/schemas/test_limits.py`.
