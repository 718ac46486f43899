# A starting worker deleted the current model's layers

**Found by.** An independent tester (a model) of the operator's commands, as a lead from the code.

**Symptom.** A worker whose first answer came from a coordinator that had missed a model change deleted its layer files, and had to download them again.

**Cause.** Only a coordinator with a lease could change a running worker's model, but a starting worker took that of any.

**Fix.** Layer files of another model count as the worker's model: it waits for a coordinator with a lease before it deletes them.

**Cost.** After a model change, a worker that was off can connect up to 0.6 s later.

**Test.** `test_starting_worker_deletes_no_layer_for_a_coordinator_without_a_lease`.
