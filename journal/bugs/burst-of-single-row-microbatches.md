# A burst of choices paused every stream

Found by an independent tester (a model) of the core.

**How it showed.** With 3,072 batch choices running, 512 interactive ones paused another key's stream for 5 to 17 s.

**Cause.** Above 1,250 sequences, decodes became overdue before the budget had counted them, and each got a microbatch
of one or two rows.

**Fix.** An overdue decode that is newer than the budget forces a refresh, which costs at most one further pass over the
sequences every 0.25 s.

**Tests.** `test_burst_that_the_budget_has_not_counted_shares_microbatches` in
`tests/scheduler/test_microbatch_sizes.py`.
