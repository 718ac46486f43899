# A cut pair moved the pipeline to a coordinator that could not run it

**Found by.** A new tester (a model) of [the rule for roles](../coordinator-roles.md). 0.5.0 did not have it.

**Symptom.** A needed worker did not reach the third coordinator, which was harmless. After a cut between the other two, none of 75 requests was served.

**Cause.** The third one had the most gateways, so it defined the group, and was then compared only with itself.

**Fix.** A coordinator under which a pipeline has lacked memory does not define the group while another reaches more of that pipeline's workers.

**The same with equal counts.** Another tester showed that the first fix compared only numbers of workers, so it failed if the others each missed an unneeded one.
A coordinator that reaches other members now gets one try (`test_pipeline_leaves_for_a_coordinator_that_misses_another_worker`).

**Cost.** The pipeline moves there once, and back. One of the cut pair then answers 503.

**Test.** `test_cut_pair_leaves_no_pipeline_with_a_coordinator_that_cannot_run_it` in `tests/coordinator/test_roles.py`.
