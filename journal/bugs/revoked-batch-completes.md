# The batch of a revoked key could end as completed

Found by an independent tester (a model), on real processes and in 1 of 80 runs of an existing test. No release had it.

**Cause.** A batch checked for its end only before the interval between two collections. If its lines got their 401s in that interval, those were saved as the lines' own errors, and no line was left to fail.

**Fix.** The batch checks again before it collects. **Test.** `tests/batches/test_revocation_race.py`.
