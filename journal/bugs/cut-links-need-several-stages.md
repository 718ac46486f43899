# Cut links stopped a pool in which one worker had to compute two stages

**Found by** an independent tester (a model) of the fixes for cut links, in the simulator.

**Symptom.** Three workers reached only a fourth, which had room for two layers. The pool refused requests, although that worker could
compute a layer between each two of them. An avoided link was also reported as `worker_error`.

**Cause.** The search for a detour gave each node one stage. `status` took any explanation of a usable node for an error.

**Fix.** If that search fails, a second one assigns layer by layer, and stops after 3,000 states. The warning is `link_cut`.

**Tests.** `test_one_worker_computes_two_stages_between_workers_that_reach_only_it`. `tests/simulation/test_liveness.py` compares
random pools with an exhaustive search.
