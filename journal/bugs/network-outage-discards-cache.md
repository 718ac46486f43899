# A network outage that includes the coordinators discards all cache (open)

**Found by** an independent tester (a model) of release 0.5.0, on real processes with default settings. No process fails.

**Steps.** Run three coordinators, two workers and four streams. Drop all packets between the nodes for 20 s, as when a switch reboots.
Each client reconnects after 2.5 s of silence, like the bundled one.

**Symptom.** Every stream was recomputed from its first token, although the leader and both workers had kept the cache. The streams continued 27 to 51 s after the outage, and 29 to 57 s in the second of two runs.

**Controls.** With only the workers' packets dropped, they continued after 1.8 s (three runs). With clients that tolerate 60 s of silence, the same outage cost 1.9 s (three runs).

**Cause.** Without a majority the gateway stops its keep-alives, so the clients disconnect, and they cannot resume before the store returns. The gateway knows that (`is_interrupted` in
gateway/requests/registry.py), but sends a plain `Detach`. scheduler/table.py then frees the sequence after `DETACHED_GRACE_S`, 5 s, a timer that runs while no resume is possible.

**No fix was attempted**, for lack of time. The grace period should count only the time in which a resume is possible.

**Test.** `test_client_that_reconnects_during_a_network_outage_keeps_its_cache`, an expected failure. It needs the lease to survive the outage, as it does on etcd without a majority.
In a first version the lease expired, and the cache was kept.
