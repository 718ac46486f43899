# Counting input tokens generated and charged tokens

**Found by.** A tester (a model) of release 0.5.0, on real processes (US3).

**Symptom.** `/v1/responses/input_tokens` with the id of a closed stream took 19 s, and charged 1,994 tokens.

**Cause.** It shared the creation's code, which completes the previous response.

**Fix.** The count refuses an unfinished previous response with a 400. Counting only its stored tokens was rejected: the later creation would complete
it, so the count would differ from `usage`.

**Cost.** Such a client must retrieve the response first.

**Test.** `test_count_generates_no_rest_of_a_previous_response` in `tests/gateway/test_token_counts.py`.
