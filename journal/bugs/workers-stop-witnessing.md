# From a pool's 1,025th revoked key on, its workers witnessed nothing

**Found by.** A new tester (a model) of [the witnessed revocations](../witnessed-revocations.md). 0.5.0 did not have it.

**Symptom.** An image from before the next revocation was confirmed as current, and accepted the revoked key.

**Cause.** That revocation dropped the oldest id from the store's list. Each worker's generation still had it, so it counted as unverified, and got no successor.

**Fix.** A generation that the store itself has issued needs no comparison of revocations.

**Test.** `test_connected_worker_advances_after_its_oldest_key_is_dropped` in `tests/coordinator/test_witnessed_revocations.py`.
