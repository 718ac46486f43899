# A stopped worker was shown as drained while it sent the only cache

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom and cause.** After a pause's 20 s, `status` said that the worker could be turned off, while all streams waited for its cache.
Any stopped worker counted as drained.

**Fix.** It is `draining` until the leader releases its holdings.

**Test.** `test_stopped_worker_is_drained_only_after_it_has_sent_its_cache`.
