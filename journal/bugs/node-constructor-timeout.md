# Node's client never got an answer longer than its timeout

**Found by.** An independent tester (a model) of the clients.

**Symptom.** With `new OpenAI({timeout: 6000})`, an answer of 16 s was requested three times and never
arrived.

**Cause.** The package sends no header for that timeout, so the early 200 came after 240 s. CI skipped all
tests of the package.

**Fix.** Without the header, that package gets the 200 after 1 s. `make test TEST_EXTRAS=test,clients`
installs it.

**Rejected unbuilt.** An early 200 only for a retry: the first attempt would be computed in vain, and
`maxRetries: 0` would still fail.

**Cost.** For such a client, a failure after 1 s is a cut connection without the error's message. A `timeout`
on the request avoids that. A constructor timeout below about 1 s still expires.

**Test.** `test_node_client_with_a_constructor_timeout_gets_a_longer_answer` in
`tests/gateway/test_request_ends.py`.
The cost has an expected failure in `tests/gateway/test_client_limits.py`:
`test_default_node_client_gets_the_status_of_a_late_error`.
