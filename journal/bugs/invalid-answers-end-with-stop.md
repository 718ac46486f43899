# Invalid answers ended with `stop`

Found by an independent tester (a model) of checkpoints and schemas.

**How it showed.** 1000000000000000 passed a `maximum` of 999999999999999.9999. A checkpoint's stop string cut a JSON
string. A `schema` beside `json_object`, and a tool's `"type": "array"`, had no effect.

**Causes.** Bodies were decoded to floats. The checkpoint's stop strings were added to the request's. The code replaced
a format's schema and a tool's type without a check.

**Fix.** A number that a float would round stays a `Decimal` in the grammar, the prompt, a history and the echoed fields
(`models/exact_json.py`). The checkpoint's stop strings apply only to free text before a call. They are stored apart in
version 4 of a request, so an older one keeps its end. A schema is enforced, or refused by name.

**Failed attempt.** A subclass of `float` or `Decimal` that keeps its text: msgspec and jsonschema-rs refuse both.

**Cost.** Each number with a fraction or an exponent now calls Python, so a body may have 32,768 of them.

**Tests.** `tests/gateway/test_schema_requests.py`; `test_schema_beside_json_object_is_enforced` and
`test_schema_that_cannot_apply_is_refused` in `tests/models/test_constrained_sampling.py`.
