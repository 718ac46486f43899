# A dissolved pipeline's leader erased the cache of its former workers

Found by seed 201382 of `python -m tests.simulation`, in a run of new seeds. Not shown on real processes.

**How it showed.** After three pipelines had merged, two owners had no cache of sequences that their leader still trusted.
The run ended at that check, so its effect on the streams was not seen.

**Cause.** A leader sends a removed member a last assignment without holdings. It carried the newest layout version. A worker
follows another pipeline's assignment if its version is higher. One leader missed layout 2, which moved its workers, and first read
layout 3. Its last assignment then outranked the new pipeline's, so the workers left that pipeline and dropped their cache.

**Wrong guess.** A stale fence report. The reports were right when they were sent.

**Fix.** An assignment carries only a layout version in which the worker belongs to that pipeline: the last one is sent before the
version changes.

**Test.** `test_assignment_has_a_layout_version_that_includes_its_worker` in `tests/simulation/test_membership_changes.py`, and the seed.
