# A restore undid later revocations (Q4)

**Found by.** The manual of 0.5.0 listed it as a limit.

**Symptom.** After `restore --replace` or `confirm --replace`, a revoked API key got 200, a revoked token enrolled, and a revoked desktop rejoined.

**Cause.** Workers witnessed only that the store had changed, and not what was revoked.

**Fix.** Each generation carries the revocations, and a store applies those that it lacks ([design](../witnessed-revocations.md)).

**Cost.** 19 bytes for each revoked key in each generation, up to 19 kB.

**Test.** `test_revocations_outlast_the_store` in `tests/coordinator/test_witnessed_revocations.py`.
