# A client that did not read its answer was never disconnected

**Found by.** An independent tester (a model) of the clients.

**Symptom.** The connection of a 10 MB answer was open after 75 s, with `stall_timeout_s` 8.

**Cause.** Only streams had a write timeout.

**Fix.** A large body is written in parts of 64 KiB, each with that timeout.

**Test.** `test_client_that_does_not_read_its_answer_is_disconnected` in `tests/gateway/test_request_ends.py`.
