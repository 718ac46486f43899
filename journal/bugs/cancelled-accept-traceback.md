# A change of the model under load logged a traceback

**Found by.** An independent tester (a model) of the store, twice in 13 rounds of `change-model`.

**Symptom.** aiohttp logged "unable to perform operation on <TCPTransport closed=True>".

**Cause.** The gateway stopped while a new connection already had its request. When
`connect_accepted_socket` is cancelled, uvloop closes the transport without `connection_lost`.

**Fix.** The listener calls `connection_lost` itself, which cancels the handler.

**Cost and limits.** None.

**Test.** tests/gateway/test_cancelled_accept.py.
