# A passing shortage of memory failed batch lines and background responses for good (BG1)

**Found by.** Two independent testers (models), of desktops and of a record of mixed loads.

**Symptom.** A scheduled memory cap of two minutes failed 11 of 12 lines. A worker's restart, or a cut link between a worker and the leader, did the same.

**Cause.** The gateway made a shortage final unless one of its own connections showed an absent worker.

**Fix.** The ledger decides, from the stored memory of all known desktops without their temporary caps ([design](../memory-shortages.md)).

**Tests.** `tests/coordinator/test_possible_context.py`, `test_temporary_caps_withhold_memory`, `test_memory_shortage_fails_a_response_only_if_it_cannot_end`, and `tests/pool/test_context_limit.py`.

**A bug of the fix**, from a new tester (a model). Workers first subtracted the pool's lasting cap from the memory that they reported. A desktop that went off
kept that cap in its record, so 12 of 12 lines failed after the cap's removal. The coordinator now applies the present cap to all records.
