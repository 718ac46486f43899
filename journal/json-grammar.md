# A grammar that leaves a valid answer unchanged

## Problem

0.2.0 used llguidance's JSON compiler with fixed separators. A model that indents had its line break masked, and took the
next token instead: SmolLM2-1.7B answered `{"": "positive"}`. That compiler also fixes the order of keys, rounds integers
above 2^53, and refuses keywords such as `uniqueItems`. Copies of its cached matcher share one limit on lexer states, so one
key's requests exhausted a schema for all keys.

## Decisions

- **Translate schemas into Lark rules here** (`models/schemas/`). The compiler's whitespace option would have fixed only the
  indentation. jsonschema-rs reduces a schema to a canonical form first. Keys in any order use llguidance's parametric
  rules, with one bit of state for each key.
- **The grammar may match too much, and a validator decides.** A keyword that a grammar cannot express is relaxed, not
  refused. The validator runs before each mask, so the reference run fails at the same token as the pool.
- **Each request compiles its own matcher.** Only the expanded source is cached.
- **A request stores the schema under a versioned directive.** Grammars of 0.2.0 keep `%json`, and so their tokens.

## What failed

| Attempt | Effect | Remedy |
| --- | --- | --- |
| Every escape at every position | With its preferred key masked, SmolLM2 took the backslash, spelled the schema's key in `\u` escapes and ran out of tokens. | A second mask without escapes applies when the model's first choice is masked. A valid greedy answer never meets it. |
| Integers such as `1.5e1` | A model that prefers `4.5` has to continue to an exponent, as in `4.5e14`. | An integer's fraction has only zeros; that answer is now `4.0`. |
| llguidance's `multipleOf` | It requires the divisor's count of fractional digits. | One automaton for each count |
| The canonical form of every condition | Each `if` or dependency can double the branches. | Above four, validation enforces them. |
| Bounds as Python floats | `1e23` was compared as 99999999999999991611392, so an excluded bound ended with `stop`. | A large float becomes the integer that its shortest text states. |
| Strict URIs and patterns | `#/$defs/Page[Item]` and a literal `{` got a 400. | Both are escaped first. |

## Results

SmolLM2-1.7B, greedy, with seven `json_object` prompts and four with a schema:

| | 0.2.0 | Now |
| --- | --- | --- |
| Unchanged, of the 5 unconstrained answers that were valid | 0 | 5 |
| Answers with an empty key, of 11 | 8 | 0 |

The JSON Schema Test Suite for draft 2020-12, with the enforced formats and without remote references, gave 844 instances.
No schema with an instance was refused, and 831 were classified correctly. Two revealed the float bound above. The other 11 are
valid but masked: leap seconds outside UTC (5), rare forms of email addresses (5), and the integer `1e308`.

The price, with SmolLM2's vocabulary, over three alternated runs on a shared machine:

| | 0.2.0 | Now |
| --- | --- | --- |
| First use of a schema | 0.07 to 0.11 s | 0.20 to 0.32 s |
| A matcher for four properties | 0.1 ms or less, a copy | 2.2 to 3.4 ms |
| Mean mask, four properties | 0.02 to 0.05 ms, 333 bytes | 0.06 to 0.12 ms, 586 bytes |
| Mean mask, `pattern` with `maxLength` | 0.35 to 0.62 ms | 0.49 to 0.81 ms |
