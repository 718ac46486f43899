# An error in the ledger was swallowed, depending on its caller

**Found by.** A review of release 0.5.0's code by a model, with an injected error.

**Symptom.** An assertion during a report of the local gateway was only logged, and the partly changed state kept serving. From another gateway it
closed a connection, and from a task it ended the process. An error while a resume read its stored tokens left the stream silent.

**Cause.** Callbacks of the event loop and one bare task had no supervisor.

**Fix.** Every entry to the ledger reports its error to the ledger's `TaskSet`. The ledger then drops its sessions and reloads from the store, as in a
failover. An error while a gateway restores or starts one request fails that request. The simulation and the gateway's tests fail on such a reload, so
it hides no bug from them.

**Cost.** Calls wait for 0.5 s and the reload.

**Test.** `test_ledger_reloads_after_an_error_in_a_report` and `test_error_in_a_resume_ends_that_stream` in `tests/gateway/test_item_failures.py`.
