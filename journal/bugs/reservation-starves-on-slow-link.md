# Admissions hung on a coordinator with a slow link

**Found.** An independent tester (a model) of the fixes to keys' limits. One limited key sent 125 requests a second. On a coordinator with 1 Mb/s, its requests waited until that load ended.

**Cause.** The conditional commit of a reservation always conflicted with the faster coordinators' commits. So did the saves of a busy key's usage, also without a limit, and those of other keys waited in the same batch.

**Fix.** A 503 after 10 s only ended the wait. Now a writer that has conflicted for 1 s stores a claim on its keys. Every commit of usage or reservations is conditional on the claim's revision, so the other writers notice it, and wait for those keys only. The claimant's commit deletes the claim, and anyone may after 3 s. Correctness still rests on the revisions alone.

**Rejected.** Reservations in a store key for each gateway need no conditional commit, but the usage would still starve.

**Cost.** One more read after each conflict. A claimed key waits on the other coordinators for the slow one's reads and commit, or for 3 s if that dies.

**Tests.** `test_slow_gateway_admits_a_busy_key`, `test_claim_of_a_dead_gateway_delays_only_its_key_and_expires` and `test_admission_that_loses_every_commit_gets_a_503` in `tests/gateway/test_reservation_release.py`. As an expected failure, the first made each slow commit wait for a whole request on the other gateway, which no lock can pass. It now waits for up to 0.5 s.
