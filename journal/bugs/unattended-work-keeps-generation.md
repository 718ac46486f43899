# An old disk image took back a batch's results

Found by an independent tester (a model), on real processes. No release had it.

**Symptom.** A disk image from the start of a batch was booted after the batch had completed. The workers confirmed it, the batch was unfinished again, and its usage was rolled back.

**Cause.** Only HTTP calls other than GET raised the store's generation. Batches, background responses and resumed streams write without such a call.

**Fix.** Every commit of the ledger that writes more than its head counts as a change. The generation still rises at most every 10 s, and not at all in an idle pool.

**Test.** `tests/coordinator/test_unattended_generations.py`.
