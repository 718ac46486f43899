# A night's crash loop made the store outdated

**Found by.** A code review (by a model).

**Symptom.** After 4,096 starts, a desktop that had been off meanwhile stopped the pool until `confirm --replace`.

**Cause.** The history dropped its oldest timeline, and then lacked that desktop's generation.

**Fix.** The commit that drops a timeline archives its last number under `security/timelines/`. A generation that the history lacks is looked up there, so the test stays exact.
The history now holds 256 timelines instead of 4,096.

**Rejected.** Accepting every number below the oldest timeline lets an image that restarts often enough take the workers. Dropping only starts without changes
fails for a crash loop that a request causes.

**Cost.** One key of about 40 bytes for each start.

**Test.** `test_worker_that_missed_a_crash_loop_confirms_the_store`.
