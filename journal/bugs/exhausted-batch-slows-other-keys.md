# A batch at its daily limit slowed all other keys

**Found by.** A tester (a model) of release 0.5.0, on real processes (BG6). A code review had predicted it.

**Symptom.** With 1,024 lines that waited for the next day, other streams paused for half of the time. With three pipelines, leases expired in a loop.

**Cause.** Every 0.5 s the ledger tried to raise the grant of each exhausted line, and each attempt summed all of the key's reservations. With a
concurrency limit, each tick also sorted all of the key's requests.

**Fix.** See [the ledger's limits](../ledger-limits.md). An idle tick with 10,000 exhausted lines executes 56 lines of Python, as with 1,000.

**Cost.** An exhausted line gives up its stream, and so its cache, which it would have lost before midnight anyway.

**Test.** `test_tick_costs_nothing_for_lines_that_do_not_change` in `tests/ledger/test_limit_changes.py`.
