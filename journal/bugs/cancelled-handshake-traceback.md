# A cancelled TLS handshake logged a traceback

**Found by** an independent tester (a model) of the store, once, in an upgrade check on saturated cores.

**Symptom.** A coordinator logged "Future exception was never retrieved" with a `ConnectionResetError`.

**Cause.** If a connection attempt is cancelled just as its peer closes, uvloop sets the error on a future of
its own that nobody awaits any more.

**Fix.** The filter for uvloop's spurious errors drops that record. It costs nothing.

**Test.** `test_cancelled_handshake_with_a_stopping_peer_logs_no_traceback`.
