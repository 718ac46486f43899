# A paused worker kept its memory after the store returned to an older state

**Found by:** a long seeded run of the simulator, in seed 942827 of commit 76b2472. It was not tried on real processes.

**Symptom.** A worker was paused, and the store was then restored to a state without a layout. The new layout omitted the worker,
which still had its weights and the cache of five sequences 117 s later, when the run ended.

**Cause.** A worker in no pipeline frees its memory on a `Release`, but ignores one with a lower layout version than its last
assignment: here 1, against 2. After a restore, `coordinator/division.py` raised the layout's version above that of the workers
that change their pipeline, but not for a worker that is in none.

**Fix.** The layout's version also rises to that of each worker that is in neither the old nor the new layout.

**Cost.** At most one more write of the layout for each such worker.

**Test.** `test_paused_worker_with_a_later_layout_version_is_released_after_a_restore`.
