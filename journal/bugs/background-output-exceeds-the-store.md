# A long background response with log probabilities could not be read

**Found by.** An independent tester (a model) of the clients' records, in the code. Another one reproduced it.

**Symptom.** A background response with `top_logprobs` 20 was admitted for 39,983 tokens. After it had generated them, its poll
and its cancellation got 400 `request_too_large`.

**Cause.** The outcome is one commit of at most 8 MiB, and such a token takes over 200 bytes. Admission applied only the limit of
4,194,304 values, which is 190,650 such tokens.

**Fix.** Admission lowers a background response's `max_output_tokens` to what always fits, so it ends as `incomplete`. A 400 would have
refused programs that ask for a large limit and get short answers. Other requests need no stored outcome, and tolerate a checkpoint that is too large.

**Cost.** The bound assumes the longest encoding of each token id, so it is somewhat below what an average output would fit. It does not know the
`--max-request-bytes` of an existing etcd, and does not change a response that an earlier release admitted.

**Test.** `test_background_response_ends_where_its_outcome_fits` in `tests/gateway/test_store_limits.py`.
The lower limit has the expected failure `test_background_response_is_readable_if_the_store_has_a_lower_limit`. No fix was tried: etcd's API
does not report that limit, and an outcome in several commits would be a new format.
