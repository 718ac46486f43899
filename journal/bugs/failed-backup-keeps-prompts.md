# A failed backup left a copy of the store

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A prompt was in `snapshot-*.sqlite` 90 s after its deletion.

**Cause.** Only a successful command, or the next start, removed the snapshot.

**Fix.** The coordinator deletes its snapshot 10 s after it is complete. The command opens it at
once, and copies it to an anonymous file, which gets its name when it is durable.

**Cost and limits.** Without `O_TMPFILE`, as on macOS or NFS, a kill can leave a hidden file beside
the target.

**Test.** The two `test_killed_backup` tests in tests/coordinator/test_interrupted_procedures.py.

**Attempts.** A lock file that the command holds was rejected: under `sudo`, the service could not
open it.
