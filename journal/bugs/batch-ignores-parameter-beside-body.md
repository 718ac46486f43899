# A parameter beside a line's body was ignored (WA8)

**Found by.** A tester (a model), on real processes.

**Symptom.** A line with `max_tokens` beside `body` ran without that limit.

**Cause.** The line's decoder accepted any field.

**Fix.** An upload refuses an unknown field and names it. Stored files still run.

**Cost.** A file with fields of its own needs an edit.

**Test.** `test_parameter_beside_the_body_is_refused`.
