# One damaged value stopped all expiry, or the pool at its next restart

**Found by.** A tester (a model) of release 0.5.0, on real processes (BG7).

**Symptom.** After one flipped bit in a finished request's state, no request expired. After one in an unfinished request's state, the ledger never
opened again. The log named neither.

**Cause.** A checksum error was a kind of outage, so each caller repeated its read forever. A listing failed as a whole.

**Fix.** `DamagedValueError` is distinct on both stores, and `read_intact_entries` isolates it in a listing. `ledger/recovery.py` has the substitutes:
a failed state without output, which its key can read and delete, and a head whose clocks restart at the expiry index. A damaged record or chunk fails
its request with `request_damaged`, and a usage count restarts at 0. The migrations skip damaged values in the same way. Each key is logged once.
Computing a damaged request again was rejected: its cancellation, its lowered `max_tokens` and its charge are in the lost state.

**Cost.** A key whose count for today is damaged can use that day's limit again. SQLite still refuses to start with a damaged entry, and names the
remedy.

**Test.** `test_damaged_*` and `test_requests_expire_despite_a_damaged_value` in `tests/gateway/test_item_failures.py`;
`test_damaged_values_stop_no_upgrade` in `tests/upgrade/test_request_migration.py`.
