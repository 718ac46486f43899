# A node without a current policy served revoked workers

**Found by.** A known limit of 0.5.0 (Q6), and a lead of a tester (a model).

**Symptom.** A coordinator without the store, and a worker that reached no current coordinator, sent weights or cache to a revoked worker without a time limit.

**Cause.** Their lists of revoked certificates never expired.

**Fix.** A coordinator tells its workers whether its list is current. Without a current list, a node answers each request for weights with `busy`, and a worker refuses new cache connections.
The first version closed the connections instead. A downloader then ranks that source last for 60 s, so an election of etcd would have demoted all sources.

**Cost.** Copies of weights pause while no coordinator has the store. A silent coordinator counts as current until its connection times out, after at most 7 s.

**Test.** `test_worker_without_a_coordinator_serves_neither_weights_nor_cache` in `tests/pool/test_revocation.py`, and `tests/promises/test_revocations.py`.
