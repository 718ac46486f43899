# Background responses stopped on a coordinator without the store

**Found by.** A tester (a model) of the operator's procedures (BG5).

**Symptom.** After a restart of their coordinator, three of six responses got no token while two coordinators were healthy.

**Cause.** The ledger assigned them to any connected gateway that reached the leaders. That one could not read their records, and retried without end.

**Fix.** The ledger disconnects a gateway whose registration has ended with its lease, and so reassigns its requests.

**Cost.** They pause from the expiry of that gateway's keys until its lease ends, about 1 s, and then for the reassignment.

**Test.** `test_background_responses_leave_a_coordinator_without_the_store` in `tests/simulation/test_lost_store.py`.
