# A background response whose answer was cut ran twice

**Found by.** The model that examined Q27, by reading the code.

**Symptom.** If the store failed for 20 s between the admission and its confirmation, the gateway cut the answer. The openai packages then repeat the
creation, and the first response ran too once the store returned.

**Cause.** The gateway assumed that the client had the id from the header, which those packages hide.

**Fix.** For those packages, a gateway that cannot send the body abandons the response. A crash at that moment [has no fix](../ledger-open-bugs.md).

**Test.** `test_background_response_that_the_openai_package_repeats_runs_once` in `tests/gateway/test_pending_ids.py`.
