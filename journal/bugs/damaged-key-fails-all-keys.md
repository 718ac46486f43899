# One damaged API key failed all keys

**Found by.** A lead of a tester (a model) of outages (BG7).

**Symptom.** A value under `keys/` that failed its checksum made each refresh of the keys fail. Once the cache expired, that would have stopped the whole pool.

**Cause.** The keys were read as one prefix.

**Fix.** They are read by `read_intact_entries`. A damaged key counts as revoked, since its digest and its state are unknown, and is listed as `(damaged)`.

**Cost.** Each coordinator then reads all keys once a second.

**Test.** `test_damaged_key_fails_only_itself` in `tests/gateway/test_key_expiry.py`.
