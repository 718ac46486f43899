# With `cpu_fraction` below 1, a freeze was multiplied

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom.** At a fraction of 0.25, a freeze of 0.9 s paused all streams for 3.9 s. In one of eleven freezes of 15 s, the worker got its layers back
while its compute thread slept, and all streams paused for 45 s.

**Cause.** The sleep after a job was in proportion to the job's wall time, which included the freeze.

**Fix.** It is in proportion to the smaller of the wall time and the process's CPU time.

**Test.** `test_freeze_during_a_job_causes_no_sleep`.
