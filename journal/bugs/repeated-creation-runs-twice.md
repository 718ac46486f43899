# One creation of a batch ran twice (US1, Q27)

**Found by.** A tester (a model), on real processes, and a review of the code.

**Symptom.** Behind nginx, or with the openai package's default retries, one call made two batches or files.

**Cause.** A creation had no identity.

**Fix.** See [repeated-creations.md](../repeated-creations.md). A second tester found that nginx overwrote the header that clients were told to send; they now have
`Idempotency-Key`.

**Cost.** nginx needs one more line.

**Test.** tests/batches/test_creations.py.
