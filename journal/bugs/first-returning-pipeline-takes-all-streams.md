# After an outage, the first pipeline that returns recomputes the others' streams (open)

**Found by** an independent tester (a model) of release 0.5.0, on real processes. No process fails.

**Steps.** Run two pipelines of one worker, with two streams on each. Drop both workers' packets for 15 s, and restore both links at the same instant.

**Symptom.** One pipeline had all four streams, and the other was idle (two of two runs). The moved streams continued after 32 and 39 s, and the other two needed 13 s for ten tokens.

**Control.** With one pipeline, the streams continued after 1.3 to 1.6 s (three runs).

**Cause**, from reading the code. The grace periods count from the start of the outage, so they have expired when the first worker reconnects. `update_routing` in gateway/router.py then moves the streams at once
(`RELOCATION_DELAY_S`). `remove_pipelines` in planner/division/layout.py can also delete the later pipeline (`RESTART_TIMEOUT_S`); in one run it was created again, empty.

**No fix was attempted**, for lack of time. Both periods should count only the time in which another pipeline serves.

**Test.** `test_streams_stay_on_their_pipelines_after_an_outage_of_all_workers`, an expected failure. One of its workers returns 1 s after the other; with simultaneous returns, the simulated streams kept their cache.
