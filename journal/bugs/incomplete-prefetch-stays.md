# An incomplete prefetch stayed on a nearly full disk

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom.** A worker was paused during a prefetch, and the free space then fell to 1 GB. The worker deleted its prefetched files, but kept the incomplete one.

**Cause.** The check of the free space knew only complete files, and a download that had started was always allowed to continue.

**Fix.** Each scan discards an incomplete prefetch if less than the prefetch's reserve of 10 GB is free.

**Cost.** Such a download starts from the beginning when there is room again.

**Test.** `test_incomplete_prefetch_is_deleted_when_the_free_space_falls` in tests/worker/test_weight_disk.py.
