# Resumes without the store logged a traceback

**Found by.** Independent testers (models), in the coordinators' logs.

**Cause.** Resumes share one read. If all of them were cancelled before it failed, asyncio logged its
exception.

**Fix.** The task returns the error, and each resume raises it.

**Test.** `test_failed_read_without_a_waiting_resume_is_not_logged` in `tests/gateway/test_request_ends.py`.
