# A deeply nested field got a plain-text 500

**Found by.** A tester (a model) of release 0.5.0, on real processes.

**Symptom.** A field nested 960 deep in a response's tool raised `RecursionError`.

**Cause.** The decoder accepted any depth that fit its own stack, and later code walked the value from a deeper one.

**Fix.** `decode_object` refuses over 200 levels, for requests and batch lines, before it decodes.

**Cost.** A body with over 200 brackets is scanned once more.

**Test.** `test_nested_field_gets_an_answer_or_a_400` in `tests/gateway/test_token_counts.py`.
