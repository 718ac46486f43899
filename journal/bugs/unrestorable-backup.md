# `backup` reported success for a file that `restore` refused

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With a zeroed page, a missing store, or a target disk that was almost full, the command
printed its success.

**Cause.** Only a restore verified the file. Opening a missing store created one, and SQLite's
`close` ignores a failed checkpoint.

**Fix.** Both commands run one verification. The backup checkpoints explicitly, and copies the
finished file to its target.

**Cost and limits.** A backup reads its copy once more.

**Test.** `test_damaged_store_neither_starts_nor_backs_up` and
`test_backup_detects_damage_since_the_start` in tests/coordinator/test_store_procedures.py. The
almost full target was checked with the tester's script only.
