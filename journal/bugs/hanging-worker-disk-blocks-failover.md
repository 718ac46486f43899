# A failover waits without end for a worker whose disk hangs (open)

**Found by** an independent tester (a model) of release 0.5.0, on real processes with default settings.

**Steps.** Run five workers, each with memory for four of twelve layers. Select a standby that has a layer's cache but not its weights in memory, and replace each of its weight files by a FIFO, so that reads block.
Kill that layer's owner.

**Symptom.** No token arrived in the 100 s observed (two of two runs), although the three healthy workers could hold the model. The status said "The workers are loading layers", and showed that worker as `serving`.

**Control.** Without the FIFOs, the streams continued after 1 s.

**Cause**, from reading the code. In worker/weights/loader.py, `_read_layer` has no timeout, `_select_download` skips the layers that are on disk, and `error` counts only failed downloads.
The planner does not read `report.error`, and does not penalize a recovery target that makes no progress: planner/replanning.py repeats the same search.

**No fix was attempted**, for lack of time. A read without progress should count as a failed source, and the planner should avoid a target that does not advance.

**Test.** `test_failover_avoids_a_standby_whose_disk_hangs`, an expected failure.
