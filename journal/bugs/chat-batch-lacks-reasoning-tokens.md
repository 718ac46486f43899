# A batch of chats reported 0 reasoning tokens (US8)

**Found by.** A tester (a model), on real processes.

**Symptom.** `usage.output_tokens_details.reasoning_tokens` was 0 although the answers had reasoning.

**Cause.** The count came from a field that only responses have.

**Fix.** The batch counts them with the answer's parser.

**Cost.** An answer with reasoning is decoded twice.

**Test.** `test_usage_counts_the_reasoning_tokens`.
