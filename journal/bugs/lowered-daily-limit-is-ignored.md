# A lowered daily limit did not apply to running requests

**Found by.** A tester (a model) of release 0.5.0, on real processes (US2).

**Symptom.** A key with four running requests got a limit of 1,000, and used 6,052 tokens.

**Cause.** The ledger consulted the limit only beyond a reservation, and nothing lowered one.

**Fix.** When a key's limits differ from those last applied, also in a new ledger, `trim_reservations` lowers the reservations to fit. The same run
now ends at 1,076: the limit, and grants that were issued before the change.

**Cost.** A stream that the pool has interrupted can lose a part of its reservation to a lowered limit.

**Test.** `test_lowered_limit_applies_to_running_requests` in `tests/ledger/test_limit_changes.py`.
