# A coordinator started on a corrupt store.sqlite

**Found by.** Two independent testers (models), of the operator's tools and of coordinator failures.

**Symptom.** It looked healthy and failed some resumes, or waited without end.

**Cause.** Nothing checked the file at a start, and a failed read counted as temporary.

**Fix.** Each start checks the whole file. SQLite's check covers only its structure, so schema
version 2 adds a CRC-32 to each entry, which every read verifies.

**Cost and limits.** The first start rewrites the store once, after which 0.3.0 refuses it. Damage
inside a value from before that start is not detected, nor is a damaged WAL, which looks like an
interrupted write.

**Test.** `test_damaged_store_neither_starts_nor_backs_up` and `test_restore_refuses_a_flipped_bit`
in tests/coordinator/test_store_procedures.py.
