# A replaced coordinator served revoked keys through the restored pool

**Found by.** A tester (a model) of the operator's procedures (AC3).

**Symptom.** A coordinator that was frozen during a restore answered 200 to a revoked key, and to one that the restored pool never had.

**Cause.** Its keys never expired, and the restored ledger and leader, at the same address, accepted any coordinator's certificate.

**Fix.** Its keys expire. A gateway names the ledger's claim as it has read it, with the lease id that no other store knows, and must be registered in the ledger's store.
Without a lease it opens no connection to a ledger or a leader.

**Cost.** A gateway connects only once the ledger's coordinator has seen its registration.

**Test.** `test_ledger_refuses_a_gateway_that_has_read_another_store` in `tests/simulation/test_lost_store.py`.
