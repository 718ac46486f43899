# Old LiteLLM was not refused, and a late cut gave a new one a wrong usage (Q33)

**Found by.** The journal of 0.5.0 listed both. The case with one choice showed in the experiments for this fix.

**Symptom.** LiteLLM 1.83 returned a cut answer as complete. With 1.116, a cut after a `finish_reason` lost the other choices' reasons, and replaced the usage by an estimate.

**Cause.** LiteLLM suppresses the transport's error: always before 1.94, and since then after any `finish_reason`.

**Fix.** Versions that name themselves are refused below 1.94. Later ones get all reasons and the usage in one chunk ([experiments](../litellm-1-116.md)).

**Cost.** Synchronous calls of those old versions are refused too, since their user agent is the same.

**Open.** The `openai/` provider names no version. That entry shows why it cannot be refused.

**Test.** `test_litellm_that_hides_cuts_is_refused` and `test_cut_after_a_finish_reason_hides_nothing` in `tests/gateway/test_litellm_streams.py`.
