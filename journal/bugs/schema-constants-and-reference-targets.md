# Four kinds of schemas were changed or refused before validation

Found by an independent tester (a model), by reading and with random schemas against the jsonschema package.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With a `$ref` into `const`, an invalid answer ended with `stop`. | The target was normalized as a schema, so the constant lost its `title`. | Constants are copied first. |
| `r3---sn.example` in an `enum` was masked under the format `hostname` or `email`. | The canonical form has the library's stricter check. | Such a format also accepts the schema's strings that only the validator's check passes. Grammars of 0.3.0 keep their masks. |
| A `$ref` to `additionalItems` got a 400. | The keyword was renamed. | The pointer is renamed too. |
| A `not` under `components`, or overlapping `patternProperties` under `allOf`, got a 400, "too complex to combine". | Conditions were removed only under known keywords. | A last attempt removes them from the targets of `$ref` too, and leaves `patternProperties` to the validator. |

**Failed attempts.** Keeping `additionalItems` beside `items` would double the schema at each level of nesting.
With the format checks passed to `canonicalize`, an `enum` beside such a format had no canonical form.
A filter of the constants beside the format missed those in other subschemas, and keys.

**Tests.** The last ones in `tests/models/schemas/test_limits.py`, from `test_enumerated_label_may_have_hyphens_after_two_characters` on.
