# A poll never reported a failed background response

**Found by.** An independent tester (a model) of the clients.

**Symptom.** Every GET said `in_progress`, while the response failed or stalled again and again.

**Cause.** A lookup cleared the error in order to continue the response.

**Fix.** The failure is stored with its token count. Each gateway reports `failed` with that error until the
output is longer. A GET still continues the response, as the manual promises, so `failed` is not an outcome: a
deterministic failure stays, and a stall ends when the workers return.

**Cost.** One write for each failure.

**Test.** `test_poll_reports_a_failure_until_a_retry_makes_progress` in `tests/gateway/test_sent_tokens.py`.
