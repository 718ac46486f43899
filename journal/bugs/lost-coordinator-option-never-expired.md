# `--lost-coordinator` never expired

**Found by** an independent tester (a model) of coordinator failover.

**Symptom.** After the lost coordinators had joined again, a partition let both sides acknowledge
writes, and the majority's were lost.

**Cause.** The process kept the names, so it recovered alone whenever they were unreachable.

**Fix.** A recovery records the certificate ids that it left out, until they rejoin. Once a member
has voted, the option applies only to those. This is saved, because a service unit may keep the option.

**Cost.** To declare one name lost twice, the coordinator must start once without the option. The
log says so.

**Test.** `test_lost_coordinator_option_applies_to_one_recovery`.
