# A hung compute thread stopped the pool for good

**Found by** an independent tester (a model) of the core, who read that the leader waits 120 s for a computation. Another model confirmed it in the simulator.

**Symptom.** One worker's compute thread blocked forever, while its heartbeats continued. No token followed in 300 s, although a standby had its layers.

**Cause.** After 120 s the leader revoked the epoch, but kept the owner. A worker applies a fence only after its jobs have ended, so the fence timed out
every 30 s. That failure excludes no node.

**Fix.** The leader ignores the reports of a worker whose job is over 120 s old. That worker then times out like a frozen one, and returns if the job ends. `status` names the cause.

**Limit.** Streams pause for those 120 s. The leader cannot tell a hang from a long computation on a desktop with a low `cpu_fraction`.

**Test.** `test_layers_leave_a_worker_whose_compute_thread_hangs` in tests/simulation/test_stalls.py.
