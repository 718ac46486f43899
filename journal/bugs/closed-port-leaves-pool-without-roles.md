# One closed port left two healthy coordinators serving nothing

**Found by.** A tester (a model) of outages (CO1), and a model's code review.

**Symptom.** With a firewall on the leader's pool port, the pool had no leader, and served 0 of 117 requests. A leader or a ledger that reached only the store kept its role.

**Cause.** Each coordinator judged eligibility from its peers' reports, which the same fault suppressed. A missing report counted as eligible, and the ledger had no such rule.

**Fix.** All derive the [candidates of each role](../coordinator-roles.md) from what each one has stored about its reach.

**Cost.** With several coordinators, each writes to the store when its set of workers or peers changes, at most twice a second. Roles do not move back after a repair.

**Test.** `tests/coordinator/test_roles.py`, `tests/simulation/test_coordinator_cuts.py` and `tests/coordinator/test_closed_ports.py`.
