# A worker erased its coordinator addresses

Found by an independent tester (a model) of the operator's tools.

**How it showed.** One of three coordinators started before the others. A worker without mDNS that then restarted never
connected again.

**Cause.** A coordinator sends an empty address list until it has read the store, and the worker saved that list.

**Fix.** The worker ignores an empty list. One that starts without any address exits with the remedy, or warns if it has
mDNS.

**Tests.** `test_coordinator_without_a_quorum_erases_no_address` and
`test_worker_without_an_address_exits_with_the_remedy` in `tests/desktop/test_disk_faults.py`.
