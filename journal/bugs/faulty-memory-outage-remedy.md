# The remedy for an outage by faulty memory says to wait

**Found by.** The [final check of moves](../final-check-moves.md), by an independent tester (a model).

**Symptom.** If the pool needs a worker that two memory faults have excluded, the 503 and `status` say: "worker-0 has faulty memory; test it,
and then restart the worker (2 failures in a row). … Check the load and the logs of those desktops; they return after a period without a failure."
The remedy contradicts the cause, and that period is up to 24 hours.

**Cause.** `_diagnose_absences` in `coordinator/status/diagnosis.py` has one remedy for every exclusion but a cut link.

**Fix.** A node with `memory_fault_count` above 1 has a diagnosis of its own.

**Test.** `test_outage_remedy_for_faulty_memory_is_a_restart` in tests/promises/test_checksums_exclusion.py.
