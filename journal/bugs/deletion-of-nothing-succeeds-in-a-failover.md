# In a failover, deleting a response that did not exist got a 200

**Found by.** A known issue of 0.5.0 (Q30), from a model's tests.

**Symptom.** The answer was 200 instead of 404.

**Cause.** A deletion leaves no record, so a repeated one took a missing request for its own effect.

**Fix.** The gateway reads the request first. A read can be repeated, and decides the 404. A tombstone was rejected: it needs space and an expiry, and
a full store must delete.

**Cost.** One more call to the ledger. Two clients that delete the same response during a failover can both get a 200.

**Test.** `test_deletion_during_a_failover_tells_whether_the_response_existed` in `tests/gateway/test_repeated_deletion.py`.
