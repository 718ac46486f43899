# A resume on an earlier coordinator repeated saved work

**Found by.** An independent tester (a model) of the clients.

**Symptom.** Pauses of 16 to 81 s when a client returned to a coordinator that had served its stream before.

**Cause.** A request in memory was never compared with the store.

**Fix.** Each lookup of an unfinished request loads the stored tokens, and a running computation that lags
continues from them. Without the store, it resumes from memory.

**Cost.** The reads of a checkpoint for each resume and poll, and 1 s if the store does not answer.

**Test.** `test_resume_on_an_earlier_gateway_uses_the_saved_tokens` in `tests/gateway/test_sent_tokens.py`.
