# The turn after a stopped response timed out

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A request with the `previous_response_id` of a closed stream, and `timeout=4`, ended with `APITimeoutError`
after three attempts.

**Cause.** The rest of the earlier answer was computed before the code that sends whitespace to the openai packages.

**Fix.** That wait sends whitespace too. A middleware turns any error after the early status into a cut.

**Cost.** Such an early 200 precedes the admission and has no `X-Request-Id`; only the body confirms the request.

**Streams.** A stream's status does confirm its request, so it cannot come early. Python's package gets `102 Processing` instead,
which restarts its read timeout. That [broke the documented nginx](interim-response-breaks-proxy.md), so a request through it gets none.

**Still open.** The status still waits, and the timeout of Node's package covers all time until it. Saving the request without its
prompt would not help: the predecessor's remaining tokens decide whether that prompt fits the context and the daily limit, and
so whether the status is 200, 400 or 429.

**Tests.** `test_whitespace_covers_the_rest_of_the_previous_response` in `tests/gateway/test_request_ends.py`.
`tests/gateway/test_client_limits.py` has `test_python_package_waits_for_the_status_of_a_chained_stream` and the expected failure
`test_chained_stream_starts_while_its_predecessor_is_completed`.
