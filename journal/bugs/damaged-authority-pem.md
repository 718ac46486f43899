# A damaged PEM in coordinator.json gave a traceback

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** One changed character ended the start with a traceback and no remedy.

**Cause.** The PEM strings were parsed only where they were used.

**Fix.** Decoding an authority verifies each certificate's signature and key, so the file or backup
is reported as corrupt.

**Cost and limits.** A changed character in `token_key` is not detected.

**Test.** `test_damaged_pem_is_named_with_its_remedy` in tests/coordinator/test_store_procedures.py.
