# A short fault ended a blocked drain, and the pool stayed down (PL3)

**Found by** an independent tester (a model) of desktops and placement, on real processes with a cut link of 15 s, and in the simulator with a pause.
The test for the fix showed the same after a restart of that worker, or of the whole pool.

**Symptom.** A worker that the pool needed dropped its layers and was shown as `drained`. All requests got 503, also after the fault had ended.

**Cause.** A drain counted as finished once the worker held nothing, whatever the reason. The leader cleared the holdings of an excluded or stopped worker, and a restart cleared them too.

**Fix.** An administrator's drain ends only when a stored plan no longer decodes on that worker. Until then it is `draining`, and may load the layers of that plan again.
An excluded owner also keeps its cache until a plan replaces it. While its leader has not judged it, a drained member of a pipeline is `draining`.

**Cost.** After a change of leader, a drained worker is shown as `draining` until the new leader has its report.

**Test.** `test_needed_worker_is_never_drained_and_serves_after_a_fault`.
