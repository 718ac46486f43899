# Deleting a cancelled response counted stream errors

**Found by.** An independent tester (a model) of recent fixes, on real processes.

**Symptom.** `stream_errors_total` grew on each of three coordinators for one response that had already ended.

**Cause.** Each gateway that discarded an incomplete response from its memory counted an error.

**Fix.** An error counts only where it ends a computation.

**Test.** `test_deletion_of_a_cancelled_response_is_no_stream_error` in
`tests/gateway/test_background_responses.py`.
