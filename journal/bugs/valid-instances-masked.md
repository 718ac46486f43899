# The grammar masked valid instances of the JSON Schema Test Suite

Found by the run of that suite in json-grammar.md.

**How it showed.** Leap seconds outside UTC, rare email addresses and `1e308` as an integer or a multiple were masked.

**Cause.** The patterns of these formats and numbers left them out.

**Fix.** A leap second is the intersection of a pattern for the hours and one for the minutes. An address may have an
empty or escaped quoted part, and `ipv6` in any case. A multiple may be one digit with an exponent; above 15 digits only
if no bound is that long, as a client's rounding could cross it. Stored requests keep their rules.

**Two later cases.** jsonschema-rs allows `--` after a label's second character only in a lowercase `xn--`, so
`Xn--bcher-kva.example` and `r3---sn-abc.example` ended with an error, in an `email` too. Such a label is now rewritten before that
check. Lowercasing alone was wrong: it let the suite's invalid `XN--aa---o47jg78q` pass. A `$ref` into `examples` got a 400, because
annotations were removed first, and a target inside a list was not normalized. An annotation now stays if a `$ref` leads through it.
Tests: `test_label_may_have_hyphens_after_two_characters` and `test_reference_resolves_under_any_keyword`.

**Cost.** About 40 ms at the first use of a schema with `date-time`.

**Test.** `test_grammar_masks_only_invalid_answers` in `tests/models/schemas/test_limits.py`.
