# A key had 159 unfinished batches of 100 (US9)

**Found by.** Two testers (models), on real processes.

**Symptom.** Concurrent creations all passed the count.

**Cause.** The commit was not conditional on it.

**Fix.** A key's creations commit on condition of one store key.

**Cost.** They take turns.

**Test.** `test_concurrent_creations_obey_the_limit`.
