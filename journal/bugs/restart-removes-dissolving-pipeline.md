# A coordinator's restart removed a dissolving pipeline that had streams

**Found by.** An independent tester (a model) of the core, on real processes.

**How it showed.** Two pipelines served one long stream each, and a drain dissolved one of them. The coordinator was killed and restarted,
and the clients resumed 4 s after it was ready. One stream then waited 12 to 21 s for a replay. Without the drain it waited 0.2 s, and with
0.3.0, which dissolves no pipeline for a drain, 0.3 s.

**Cause.** A pipeline counted as idle if no request ran or waited in it. Those counts omit the sequences that a leader keeps for clients
that reconnect, and are zero while a new leader adopts them. An idle dissolving pipeline is removed, with its cache. By the same reading,
an automatic split could start downloads at peak load.

**Fix.** A pipeline's load has `has_detached_streams`, which is also set until a new leader has counted its sequences. Such a pipeline is
not idle. The stream now waits 0.2 s.

**Cost.** Such a drain ends up to 5 s later after a cancelled stream, and 20 s later after a coordinator's failure.

**Related.** A new leader also reports no cache at first, so a split might take workers that its streams need. Three real runs and a
simulated one did not show that, but later runs did: see failover-starts-blocking-split.md.

**Test.** `test_coordinator_restart_keeps_a_dissolving_pipeline_for_its_streams`.
