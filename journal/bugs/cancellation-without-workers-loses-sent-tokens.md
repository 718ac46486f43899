# Without workers, cancelling a migrated response lost sent tokens

**Found by.** A known issue of 0.5.0 (Q31), from a model's tests.

**Symptom.** The cancellation waited 20 s or until a stall, and then kept only the stored tokens.

**Cause.** The wait for the tokens that an earlier release had sent was in the gateway, so giving up meant cancelling without them.

**Fix.** The ledger stores `is_cancelling`, and cancels the response once it has those tokens, also after a restart. The call still returns after the
same wait, with the current status. For 0.3.0 one case [has no fix](../ledger-open-bugs.md).

**Cost.** Such a cancellation can return `in_progress` or `queued`.

**Test.** `test_cancellation_without_workers_returns_and_loses_no_sent_token` in `tests/upgrade/test_old_records.py`.
