# A stream with one finished choice expired before its retention ended

**Found by.** A tester (a model) of release 0.5.0, on real processes (WA7).

**Symptom.** With a retention of 180 s and `n` 2, a resume 177 s after the last token got a 404.

**Cause.** The expiry allowed the stored activity to lag by one interval. The gateway reported once in an interval, and the ledger ignored a report
that was younger than one interval on its slower clock, so the lag reached two.

**Fix.** `Retention` divides the interval: the ledger's saves take a half, and the gateway's reports and their timer a sixth each. The retention clock
also stops while commits fail, since no stream can resume then.

**Cost.** An open stream is reported every 100 s instead of 600, and a finished choice is saved twice as often.

**Test.** `test_finished_choice_with_a_reader_is_never_near_its_expiry` in `tests/ledger/test_ledger.py`.
