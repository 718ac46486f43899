# The tokenize routes refused neutral parameters and their own output

**Found by.** A tester (a model) of release 0.5.0, on real processes (OP6).

**Symptom.** `/tokenize` refused `return_token_strs: false` and `continue_final_message: false`. `/detokenize` refused the ids that `/tokenize` had
returned for a text beyond the context.

**Cause.** Both parameters were missing from the neutral values. The context's length served as the bound of the answer's size.

**Fix.** They are neutral. Beyond the context, `/detokenize` adds up the tokens' bytes, and refuses only above 8 MiB.

**Cost.** Decoding 1.5 million tokens held the event loop for 25 ms.

**Test.** `test_tokens_beyond_the_context_are_decoded_up_to_a_size` in `tests/gateway/test_token_counts.py`.
