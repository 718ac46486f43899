# Word boundaries followed Unicode, and a malformed subschema gave a 500

Found by an independent tester (a model) of checkpoints and schemas.

**How it showed.** `\bSKU-\d+\b` refused "型号SKU-12". `additionalItems: {"properties": true}` raised a `TypeError`.

**Causes.** jsonschema-rs translates `\w` to ECMA-262's meaning, but not `\b`. The meta-schema of draft 2020-12 does not
check `additionalItems`, and the translation relied on it.

**Fix.** A new schema has lookarounds of `\w` in place of `\b` and `\B`. The translation checks the types of
`properties` and of dependencies. Of 159,000 random schemas, most of them malformed, each compiled or was refused.

**Cost.** A violation's message quotes the rewritten pattern.

**Tests.** `test_only_ascii_forms_words` and `test_grammar_masks_only_invalid_answers` in
`tests/models/schemas/test_limits.py`.
