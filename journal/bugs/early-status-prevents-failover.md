# Behind nginx, Node's requests failed with their coordinator

**Found by.** An independent tester (a model) of the clients.

**Symptom.** After a follower's kill, two of six requests without streaming ended with `TypeError: terminated`.
0.3.0 answered all six.

**Cause.** The fix in `node-constructor-timeout.md` sent the status after 1 s, and neither nginx nor the package
repeats a request after its status.

**Fix.** Behind the proxy, only a retry gets that early status.

**Cost.** Behind the proxy, an answer that outlasts a constructor's `timeout` arrives with the second attempt, and not
at all with `maxRetries: 0`. That client's first attempt has the same headers as a default client's.

**Test.** `test_proxy_can_repeat_the_first_attempt_of_a_node_client` in `tests/gateway/test_request_ends.py`.
The cost has an expected failure in `tests/gateway/test_client_limits.py`:
`test_first_attempt_behind_the_proxy_outlasts_a_constructor_timeout`.
