# A failed write of unstored grants was not repeated

**Found by.** A review of release 0.5.0's code by a model, with an injected error.

**Symptom.** After one I/O error, the file lacked the grants until the next change, so a crash lost their usage.

**Cause.** The loop cleared its flag before the write, and left it clear after an error.

**Fix.** An error sets the flag again.

**Test.** `tests/gateway/test_unstored_grants.py`.
