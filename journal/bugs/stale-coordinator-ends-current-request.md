# A coordinator that had missed a model change ended requests of the new model

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** For about 1.2 s after its start, a resume got 410 `model_changed`, which clients and the proxy do not retry.
A developer (a model) then showed a 404 for the new model's name.

**Cause.** The gateway compared a request with its own model, which comes from a cached policy. While it switched models, it
also gave a 410 to every request.

**Fix.** One middleware reads the policy from the store before it sends a lookup's `model_changed`, a `model_not_found` or the
model's `context_length_exceeded`. Unless that confirms the gateway's model, the answer is a 503, as it is during the switch.

**Cost.** One read for each such error, which becomes a 503 while the store is unavailable. A resume of the previous model
gets its 410 only after the switch.

**Test.** `test_coordinator_that_missed_a_model_change_gives_no_final_error`. `test_model_change_ends_running_requests` had
required the 410 for a new request.
