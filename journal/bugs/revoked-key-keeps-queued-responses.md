# A revoked key's queued responses still ran

**Found by.** A tester (a model) of release 0.5.0, on real processes (AC4).

**Symptom.** A key with 40 background responses and one slot was revoked. Its stream lasted 20 s more, and the pool generated about 1,000 tokens.

**Cause.** Only gateways knew of revocations, and they ended only what they were computing. The ledger gave the slot to the next response each time.

**Fix.** `KeyLimits` has `is_revoked`. The ledger checks it at each admission and grant, and visits all started requests when a key's limits change. A
gateway only ends the key's readers.

**Cost.** None measured. The stream now ends within 0.1 s.

**Test.** `test_revocation_ends_running_and_waiting_requests` in `tests/ledger/test_limit_changes.py`.
