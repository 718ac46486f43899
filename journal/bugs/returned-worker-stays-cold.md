# A worker that returned from a freeze stayed cold

Found by an independent tester (a model) of the workers.

**How it showed.** After a worker had missed a planned move, a drain towards it had moved no layer after 110 s.

**Cause.** The leader sends a silent worker no planned epoch, but did send it the list of live sequences, stamped with that
epoch. The worker dropped the list, and the leader repeated it only after a change. Until then the worker had not freed
the finished sequences, so its cache did not count as valid.

**Fix.** The leader notes who lacked the list's epoch, and sends the list again after that member's next assignment.

**Test.** `tests/leader/test_sequence_state.py`.
