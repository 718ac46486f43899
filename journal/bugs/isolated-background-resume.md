# An isolated coordinator accepted resumes of background streams

**Found by.** An independent tester (a model) of recent fixes, on real processes.

**Symptom.** 19 of 20 resumes got a 200 and then silence, instead of the 503 after which a proxy tries another
coordinator.

**Cause.** The check for a token to send counted tokens that are withheld until they are stored.

**Fix.** It uses `Generation.visible_token_count`, as a poll does. That alone changed nothing on real
processes: stored tokens waited in one batch with later ones. A batch now ends at the last stored token.

**Test.** `test_isolated_gateway_refuses_a_resume_with_only_unsaved_tokens` in
`tests/gateway/test_background_responses.py`.
