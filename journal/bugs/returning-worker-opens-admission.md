# One returning worker opened the admission of a pool that still lacked memory

Found by seed 202435 of `python -m tests.simulation`, in a run of new seeds. Not shown on real processes.

**How it showed.** Three of five needed workers were away. When one returned, the pool admitted requests until its leader's next report.
The run reported a crash of the checker instead, which only followed from stopping the pool; `--replay` printed the first failure.

**Cause.** To avoid an outage, the leader ends a returned worker's exclusion and decides again at the next tick. Until then it
assumed that the memory sufficed.

**Fix.** It assumes that only if the candidate owners can hold the model.

**Test.** `test_returning_worker_admits_nothing_if_the_model_still_does_not_fit` in `tests/simulation/test_membership_changes.py`, and the seed.
