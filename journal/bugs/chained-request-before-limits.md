# A chained request computed its predecessor before any check

**Found by.** An independent tester (a model) of the clients.

**Symptom.** After an interrupted response, the next turn hung instead of getting a 503, or took its key to
1,970 of 1,000 daily tokens before its 429.

**Cause.** `previous_response_id` needs the whole earlier answer, which was computed before the admission.

**Fix.** The daily limit, the queue and the pool are checked first. An accepted turn still waits for the rest
of the earlier answer.

**Test.** `test_refused_request_does_not_continue_its_previous_response` in
`tests/gateway/test_request_ends.py`.
