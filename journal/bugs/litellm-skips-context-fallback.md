# LiteLLM did not recognize the context error

**Found by.** A tester (a model) of release 0.5.0, on real processes (OP6).

**Symptom.** With a long prompt, `context_window_fallbacks` was skipped, and the caller got a `BadRequestError`.

**Cause.** LiteLLM matches known phrases in the message, and ignores the code.

**Fix.** Each `context_length_exceeded` ends with one of those phrases, also if the pool's memory is the limit.

**Test.** `test_litellm_recognizes_a_context_error` in `tests/gateway/test_litellm_streams.py`.
