# A paused worker keeps its memory after the store returns to an older state

**Status:** open.

**Found by:** a long seeded run of the simulator, in seed 942827 of commit 76b2472. It was not tried on real processes.

**Symptom.** A worker was paused, and the store was then restored to a state without a layout. The new layout omitted the worker,
which still had its weights and the cache of five sequences 117 s later, when the run ended.

**Cause.** A worker in no pipeline frees its memory on a `Release`, but ignores one with a lower layout version than its last
assignment: here 1, against 2. After a restore, `coordinator/division.py` raises the layout's version above that of the workers
that change their pipeline, but not for a worker that is in none.

**Why it is open.** It was found too late to land a fix. On a copy, adding the `layout_version` of each worker that is in neither
the old nor the new layout to `worker_versions` made the seed and the test pass. No other test ran with that change.

**Test.** `test_paused_worker_with_a_later_layout_version_is_released_after_a_restore`, a strict expected failure.
