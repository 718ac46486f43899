# Two coordinators at new addresses waited for each other

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a power loss, two of three had new addresses. Both reached the third, but the
recovery never began.

**Cause.** A coordinator took a peer's new address only from that peer, which did not know where to send it.

**Fix.** It also polls the addresses at which the others know a missing peer.

**Limits.** If all addresses change, one coordinator needs `--coordinator` with those of the others.

**Test.** `test_recovery_finds_two_coordinators_at_new_addresses`.
