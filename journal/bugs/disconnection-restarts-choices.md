# Choices kept running after a disconnection

**Found by.** An independent tester (a model) that checked a record of requests.

**Symptom.** With `n` above 1 and no streaming, sequences still ran 7 s after their client had left.

**Cause.** A choice's task could wake between the stop and its own cancellation, and started the computation
again.

**Fix.** `read_tokens` starts no computation for a generation without an attached reader.

**Test.** `test_disconnection_stops_every_choice` in `tests/gateway/test_request_ends.py`.
