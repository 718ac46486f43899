# Tokens after a stop string were generated and charged

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A background answer of 3 tokens cost 2,022. After a coordinator's freeze, an answer of 20 cost
113.

**Cause.** Only a reader looked for stop strings, after the tokens had been counted.

**Fix.** A generation searches new tokens itself before it counts them, and drops those after the match.

**Cost.** The tokens of a request with stop strings are decoded once more.

**Test.** `test_tokens_after_a_stop_string_are_not_usage` in `tests/gateway/test_request_ends.py`.
