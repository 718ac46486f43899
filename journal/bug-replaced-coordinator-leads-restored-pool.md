# After a restore, the workers also obeyed the previous coordinator

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** The only coordinator died, was restored elsewhere, and booted again. Both led the workers and
took epochs from each other without end. The old one served a key that was revoked after the restore.

**Cause.** Nothing ordered the two states.

**Fix.** The policy lists the restores that led to it, and so does the signed list that workers keep. A
coordinator whose own list is a proper prefix of a worker's refuses that worker. Times were rejected as the
order, since clocks jump.

**Cost and limits.** A trial restore that the workers reach takes them from the original pool, until that is
backed up and restored. The check is made at registration: a worker that reaches the old coordinator before it
has ever reached the restored one serves both until it reconnects. Two restores of one backup have no order.
The old coordinator still answers requests that need no worker.

**Test.** `test_replaced_coordinator_refuses_the_workers_of_a_restore`.
The open case is the expected failure `test_connected_worker_leaves_a_coordinator_that_a_restore_replaces`. A worker
would have to send a changed list to its other coordinators; that was not tried.
