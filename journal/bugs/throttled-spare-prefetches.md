# A throttled worker prefetched once its last layer had left

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom and cause.** It fetched 100 MB while `status` showed it as slow, since an assignment named only the throttled owners.

**Fix.** An assignment also names its receiver if that is throttled.

**Test.** `test_throttled_worker_without_layers_knows_that_it_is_throttled`.
