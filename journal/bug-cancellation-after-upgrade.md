# A cancellation after an upgrade loses streamed tokens

**Found by.** An independent tester (a model) of recent fixes, on real processes.

**Symptom.** Two background streams had sent 206 tokens when 0.3.0 was stopped. Cancelled right after the
upgrade, they kept 194, and 148 with log probabilities.

**Cause.** 0.3.0 sent tokens before it stored them.

**Fix.** None; this is open. Nothing records how many tokens were sent, so a cancellation would have to
compute the whole answer. Streams that were resumed instead had every token.

**Test.** `test_cancellation_keeps_tokens_that_were_sent_before_an_upgrade` in
`tests/gateway/test_background_responses.py`.
