# Open: an order of stages around cut links gives each worker one stage

**Found by** an independent tester (a model) of the fixes for cut links.

**Symptom.** Three needed workers reached only a fourth, which could have computed two stages between them. The pool
refused all requests with `workers_excluded`.

**Cause.** `find_connected_owners` visits each node once. No fix has been attempted.

**Test.** The expected failure `test_one_worker_computes_two_stages_between_workers_that_reach_only_it` in
`tests/simulation/test_cut_links.py`.
