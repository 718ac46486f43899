# A second copy kept the cache's capacity below the minimum context

**Found by:** a long seeded run of `tests/planner/test_liveness.py`, in seed 72615.

**Symptom.** After a drain, the running plan had room for 3,800 entries per layer, but the holdings left 1,900, below the
minimum context of 2,048. No move was pending, so that lasted while the one stream ran. It was not tried on real processes.

**Cause.** The failure's text suggests a stalled move, but the plan was valid. A second copy that does not fit beside the
cache reserve stays while it fits beside the entries in use, here 1,120. That lower bound in `fit_claims` ignored the minimum
context, which every other count of the planner includes.

**Fix.** The lower bound is at least the minimum context. Nothing changes while 2,048 entries or more are in use.
replaced-copy-lowers-capacity.md explains why the copy stayed for so long.

**Cost.** On a node that full, a layer can lose its second copy before the replacement is warm. A crash of its owner
then replays fewer than 2,048 entries.

**Tests.** `test_second_copies_leave_room_for_the_minimum_context`, and seed 72615 of `test_recoveries_and_drains_end`.
