# The first coordinator token never expired

**Found by.** A known limit of 0.5.0 (Q6).

**Symptom.** A token from a shell's history or a unit file gave full control of the pool, from any machine and at any later time.

**Cause.** A coordinator that has lost its disk rejoins unattended with the token of its first start.

**Fix.** A new pool's token expires as the worker's does. After that it enrolls only a process that proves, by a value in a UDP datagram, that it listens at a registered coordinator's address.

**Cost.** A further coordinator needs the current token from `access.json`. An existing pool keeps its permanent token until it is revoked, since its operators were promised that.

**Test.** `test_expired_coordinator_token_enrolls_only_at_a_coordinators_address` in `tests/security/test_enrollment.py`.
