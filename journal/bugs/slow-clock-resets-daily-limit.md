# One slow clock turned the ledger's day back

**Found by.** A tester (a model) of release 0.5.0, on real processes (US6).

**Symptom.** With one of three clocks a day behind and another coordinator stopped, a key used 400 of its 200 tokens, and an unused key was refused.

**Cause.** The median of two clocks was the earlier one, and the ledger followed it in both directions.

**Fix.** In a tie, the clock closer to the previous median wins. The head stores the ledger's day, which changes only when the clock's day advances;
see [the ledger's limits](../ledger-limits.md). The admin routes report that day.

**Cost.** After a clock that was ahead is corrected, usage is recorded under the wrong date until the next midnight.

**Test.** `test_clock_that_*` and `test_majority_of_coordinators_overrides_a_wrong_clock` in `tests/gateway/test_token_budget.py`.
