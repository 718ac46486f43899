# A batch line got another prompt after a restore (WA2)

**Found by.** A tester (a model), on real processes.

**Symptom.** With a chat template that writes the date, a line that was prepared again had the same request id and another prompt.

**Cause.** The template read the clock and the time zone at the line's preparation.

**Fix.** It gets the batch's creation time, with the UTC offset that the batch stores.

**Cost.** The lines of a batch that runs for days all have its first day's date.

**Test.** tests/batches/test_preparation.py and tests/promises/test_restored_batches.py.
