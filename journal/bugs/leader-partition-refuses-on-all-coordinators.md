# A coordinator's own fault was reported as the loss of all workers

**Found by** independent testers (models) of clients' histories and of the dashboard.

**Symptom.** After a 2 s partition of the leader, healthy coordinators answered "No worker is left". After a 7 s freeze
of the coordinator, the dashboard said "No desktops are connected".

**Cause.** The leader timed out every worker and reported `insufficient_memory`; TCP delivered that after the partition,
and the others believed it. A frozen coordinator judged the sessions before the workers could reconnect.

**Fix.** Every report passes `SilenceFilter` before the router. A shortage counts as loading for up to 8 s if the
workers that the leader misses report to this coordinator, and for 3 s after a freeze of this coordinator. In that time
`status` waits for the workers.

**Rejected on paper.** Letting the leader ignore the silence of a majority: it cannot tell that from a real freeze of
its only worker, which must give 503s within a second.

**Cost.** The first `status` after a freeze takes up to 3 s.

**Test.** `tests/simulation/test_silent_workers.py`.
