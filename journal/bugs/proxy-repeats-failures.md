# nginx repeated a failed request on every coordinator

**Found by.** An independent tester (a model) of the clients.

**Symptom.** One request that ended with `generation_failed` was computed and charged three times.

**Cause.** Its status is 503, which the documented configuration retries as a refusal.

**Fix.** The configuration sends `X-Proxy-Retries-503`, and the failure of an admitted request is then a 500.
Direct clients keep the documented 503.

**Incomplete first fix.** A request that computed the rest of its `previous_response_id` still failed with 503, as a
tester (a model) suspected. The status now follows from the error's code, in the middleware for all errors.

**Tests.** `test_only_a_refusal_has_the_status_that_the_proxy_retries` and
`test_proxy_does_not_retry_a_failure_of_the_previous_response` in `tests/gateway/test_request_ends.py`.
