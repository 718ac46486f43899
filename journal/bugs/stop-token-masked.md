# A grammar masked `stop_token_ids`

Found by an independent tester (a model) of checkpoints and schemas.

**How it showed.** With `</tool_call>` as a stop token, an answer had three calls instead of one.

**Cause.** A final token was allowed only where the grammar could end without it.

**Fix.** It is also allowed where its own text completes the grammar after a finished value. A stop token of ordinary
text, or a tag that precedes a required value, gets a 400: to obey it would end an invalid answer with `stop`, and to
mask it would change values. Stored requests keep their masks.

**Cost.** Such requests were accepted before. They can use a `stop` string instead.

**Tests.** `test_stop_token_ends_a_complete_call` and `test_stop_token_that_would_cut_json_is_refused` in
`tests/models/test_constrained_sampling.py`.
