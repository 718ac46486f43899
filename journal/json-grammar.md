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

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Supported schemas

Schemas are read as draft 2020-12, whatever `$schema` says. The older forms of tuples, `exclusiveMinimum` and
`dependencies` work too. Patterns are ECMA-262's, and numbers are compared without rounding.

| Keywords | Enforced by |
| --- | --- |
| Types, `properties`, `required`, `additionalProperties`, `patternProperties`, `propertyNames`, `items`, `prefixItems`, `enum`, `const`, `anyOf`, `allOf`, `pattern`, all bounds, and `$ref` within the schema, also recursive | The grammar |
| The formats `date`, `date-time`, `time`, `duration`, `email`, `hostname`, `ipv4`, `ipv6`, `uri` and `uuid`. Any other is an annotation. | The grammar; the lengths in `email` and `hostname` by validation |
| `oneOf`, `not`, `if`, `dependentRequired`, `dependentSchemas`, `unevaluatedProperties` | The grammar where they reduce to the first row and the schema has up to 4 conditions and dependencies, otherwise validation |
| `multipleOf` | The grammar for up to 9 characters with up to 4 significant digits, which must not exceed 1024 with a bound other than 0; otherwise validation |
| A count in a pattern that can match a text in several ways, as in `^(\S+\s*){1,200}$` | The grammar while the product of the nested counts is at most 1,000, otherwise validation |
| `uniqueItems` | The grammar for an `enum` of up to 55 values, otherwise validation |
| `contains`, overlapping `patternProperties`, lookarounds, word boundaries and backreferences | Validation |
| No repeated key, in any spelling | The grammar for up to 55 declared keys of an object, otherwise validation |

| Error | Cause |
| --- | --- |
| 400 `unsupported_schema` | An invalid schema, one without an instance, or one that takes over 1 s of CPU time to compile. The message names the function and the location. |
| 400 `schema_too_large` | Over 64 KiB of schemas in one request, without annotations; over 32 levels of JSON nesting; a pattern of over 1,024 characters; a number with over 400 fractional digits; or distinct `$ref` values whose nesting levels add up to over 600 |
| 503 `pool_unavailable` | The process that checks a new schema was killed or suspended twice in a row. Repeat the request. |
| `generation_failed`, after the 200 | A finished value is invalid, has over 127 levels, or takes over 2 s of CPU time to validate; no token can continue the answer; or one token's mask exceeds the limits of [llguidance](https://github.com/guidance-ai/llguidance) |

### Spelling

| Part | Allowed |
| --- | --- |
| Whitespace around `,` and brackets, and after `:` | 20 spaces or tabs, or up to 3 line breaks and an indentation of 96 |
| Other whitespace | 20 characters before `:`, and 8 before and after the answer |
| Strings and keys | Every escape of every character, also under `pattern` and `enum`, but no unpaired surrogate |
| Numbers | Exponents of up to 3 digits. With a bound or an `enum`, one digit from 1 to 9 precedes the point, as in `1.5e3`. With `multipleOf`, an exponent follows only a single digit, as in `5e-1`. |
| Integers | Also `5.0` and `5e3`, up to 15 digits, but not `1.5e3`. Up to `1e308` unless a bound has over 15 digits. |
| Order of keys | Any. Required keys after an object's 55th may have to keep the schema's order. |
| Keys that the schema does not declare | Up to 4 while a required key is absent, then any number. `"additionalProperties": false` excludes them. |

If the schema masks the model's most probable token, and the next character must be printable ASCII that needs no escape,
that character is written as itself. A small model would otherwise spell unexpected keys as in `\u0061`, until
`max_tokens`. This excludes no value.

### Cost

For SmolLM2's 49,152 tokens, on one core of a shared AMD EPYC machine:

| Step | Where | Time |
| --- | --- | --- |
| Index the vocabulary, at a process's first schema | The gateway, where it delays other streams, and the sampler process | 0.2 s |
| Check a new schema's compile time | A child process of the coordinator | 0.2 to 0.3 s |
| Compile a schema of four properties, for each choice | The sampler process | 3 ms |
| Validate a finished value | A child process, which starts at the first value | 0.7 ms; 0.2 s for the first |
| Compute a token's mask | The leader's sampler process | 0.06 to 0.12 ms on average, 0.6 ms at most; 0.8 ms on average with both `pattern` and `maxLength`; up to 0.4 s with a count that can match in several ways |

That schema's masks add 600 bytes to a token on each hop, on average. A request without a schema, a penalty or another
optional sampling parameter does none of this.
