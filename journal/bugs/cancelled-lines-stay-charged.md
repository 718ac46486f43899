# Cancelled lines stayed charged for earlier days

**Found by.** A tester (a model) of release 0.5.0, on real processes (US7). The case of several days was a known issue (Q29).

**Symptom.** After a weekend and a restart, a cancelled batch stayed charged 4,066 tokens. A line that had run on two days was refunded only the
second.

**Cause.** A state recorded only its last charged day, and a new ledger had loaded only today and yesterday.

**Fix.** A state has `daily_charges`, and the ledger loads each of those days together with the state. A refund goes to the newest day first.

**Cost.** About 10 bytes of state for each further day. A line from 0.5.0 has only its last day, so its earlier days stay charged.

**Test.** `test_cancelled_line_that_spans_two_days_is_not_charged` in `tests/batches/test_several_days.py`;
`test_refund_reaches_a_day_that_the_ledger_has_not_loaded` in `tests/gateway/test_token_budget.py`.
