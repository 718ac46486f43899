# Writes outran the release of dropped pages

**Found by** an independent tester (a model) of the memory fixes: one run on overloaded cores, with 24 kB entries and kills, peaked at 1,341 of 1,325 MB without an eviction.

**Causes.** That run's logs have no memory figures, so it is not traced. Reading gave two ways past the limit that fit it. Both repeat in tests that stall the release thread.

| Cause | Fix |
| --- | --- |
| New weights and replicas waited for the pages of dropped layers, but jobs and pushes did not, and those pages cause no eviction. | Within 40 MB of the limit, each job or push first releases as much as it writes. |
| A layer that moved between a worker's two caches was resident twice until the thread released the source. All layers move in one step. | Each copied part is released at once. |

**Rejected.** Making jobs wait for the thread would pause streams at each cutover of a full worker. Releasing everything at once blocks the event loop for 0.13 s a layer.

**Cost.** Near the limit, a job or push blocks the event loop for the release of its size, rounded up to 16 MiB.

**Tests.** `test_writes_stay_within_the_limit_while_a_dropped_layer_is_resident` and `test_move_between_the_caches_holds_no_layer_twice` in tests/worker/test_memory_limit.py.
