# Behind nginx, requests hung after a coordinator's power loss

**Found by.** An independent tester (a model) of the clients.

**Symptom.** They were still open after 90 s.

**Cause.** Nothing probed the upstream connection, whose read timeout is one hour.

**Fix.** The configuration enables TCP keep-alive, and the manual gives three kernel settings, since
`proxy_socket_keepalive` takes no intervals. With them, a stream was cut after 22 s, and a request without
streaming was answered after 27 s.

**Test.** `test_documented_proxy_cuts_the_stream_of_a_coordinator_without_power` in `tests/gateway/test_proxy.py`, which
needs root.
