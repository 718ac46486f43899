# A revoked coordinator token obtained the authorities' keys

**Found by.** A tester (a model) of the operator's procedures (AC2).

**Symptom.** With all desktops off, a coordinator without its link to an existing etcd enrolled another one with a token that had been revoked meanwhile.

**Cause.** It used its copy of the policy unless a worker objected. Only managed etcd needs that, to regain a quorum, and it asked no peer there.

**Fix.** An existing etcd has no such exception. On managed etcd, the coordinator asks all members, and waits while those that do not answer are a majority
(`identity/rejoin.py`), unless all of them have lost their disks. A process proves that by a value that was sent to the member's address. The first version accepted one such proof,
although that member and a silent one could have committed the revocation.

**Cost.** If a majority's disks are lost, their replacements need the same addresses and the UDP port, or the survivors need `--lost-coordinator`.

**Test.** `tests/coordinator/test_rejoin.py` and `tests/promises/test_revocations.py`.
