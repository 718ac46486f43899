# nginx answered 502 instead of the pool's refusal

**Found by.** An independent tester (a model) of the clients, once. Another one reproduced it.

**Symptom.** While the pool refused requests and one of three coordinators was dead, some requests got nginx's 502 page,
without the cause or `Retry-After`.

**Cause.** The documented configuration tries the next coordinator after a 503, and nginx reports the result of its last attempt.
In turn, that is the dead coordinator.

**Fix.** After its own 502 or 504, nginx tries the coordinators once more, and returns the first response of any status.

**Cost.** An installed configuration must be replaced. If no coordinator answers, nginx tries each one twice before its 502.

**Test.** `test_documented_proxy_relays_refusals_while_a_coordinator_is_dead` in `tests/gateway/test_proxy.py`.
