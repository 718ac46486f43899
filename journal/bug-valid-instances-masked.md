# The grammar masked valid instances of the JSON Schema Test Suite

Found by the run of that suite in json-grammar.md.

**How it showed.** Leap seconds outside UTC, rare email addresses and `1e308` as an integer or a multiple were masked.

**Cause.** The patterns of these formats and numbers left them out.

**Fix.** A leap second is the intersection of a pattern for the hours and one for the minutes. An address may have an
empty or escaped quoted part, and `ipv6` in any case. A multiple may be one digit with an exponent; above 15 digits only
if no bound is that long, as a client's rounding could cross it. Stored requests keep their rules.

**What remains.** jsonschema-rs refuses the hostname `Xn--bcher-kva.example`, and a `$ref` into `examples` gets a 400.
Both are explicit errors.

**Cost.** About 40 ms at the first use of a schema with `date-time`.

**Test.** `test_grammar_masks_only_invalid_answers` in `tests/models/schemas/test_limits.py`.
