# A coordinator that had outlived its terminal exited at `change-model`

**Found by.** An independent tester (a model) of the manual.

**Symptom.** It exited, and reported a failing data disk.

**Cause.** It prints its instructions for each model, and an `OSError` of standard output was fatal.

**Fix.** It logs that error and continues.

**Test.** `test_coordinator_serves_although_standard_output_fails` in tests/coordinator/test_operator_mistakes.py.
