# The turn after a stopped response timed out

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A request with the `previous_response_id` of a closed stream, and `timeout=4`, ended with `APITimeoutError`
after three attempts.

**Cause.** The rest of the earlier answer was computed before the code that sends whitespace to the openai packages.

**Fix.** That wait sends whitespace too. A middleware turns any error after the early status into a cut.

**Cost.** Such an early 200 precedes the admission and has no `X-Request-Id`; only the body confirms the request. A
stream's status does confirm it, so a chained stream still waits in silence.

**Test.** `test_whitespace_covers_the_rest_of_the_previous_response` in `tests/gateway/test_request_ends.py`.
The cost has an expected failure in `tests/gateway/test_client_limits.py`:
`test_chained_stream_starts_while_its_predecessor_is_completed`.
