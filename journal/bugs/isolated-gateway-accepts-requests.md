# A coordinator without a leader accepted requests and resumes

**Found by.** An independent tester (a model) of the clients.

**Symptom.** Behind nginx, resumes paused for up to 25 s. With only the link to the leader cut, new requests
were admitted for 12 s and then hung.

**Cause.** The coordinator answered 200, so the proxy did not try another one.

**Fix.** It answers 503 to a resume for which it has no token. After 5 s it also refuses new requests if
another coordinator reports that it reaches a leader. Silence alone is not enough: in a failover nobody
reaches one, and requests must still be admitted.

**Tests.** `test_isolated_gateway_refuses_a_resume_without_tokens` in `tests/gateway/test_request_ends.py`,
and `tests/gateway/test_several_gateways.py`.
