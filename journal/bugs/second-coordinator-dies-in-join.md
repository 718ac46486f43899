# A second coordinator that died while it joined stopped the first

**Found by** an independent tester (a model) of coordinator failover, in one run.

**Symptom.** The first coordinator answered 503 until a restart with `--lost-coordinator`.

**Cause.** A coordinator is enrolled before its first vote, so that no recovery omits a voter. If it
died or failed to write in between, one voter of two enrolled coordinators was no majority.

**Fix.** Once the learner is removed without having voted, the first coordinator counts it as lost, and
serves. Its next join enrolls it again. Deleting its entry was rejected: a worker's signed peer list
would bring it back, as proof of an old disk.

**Limits.** After the promotion the pool has two coordinators, and stops without either, even if the
second has not yet printed that it serves. No order of steps avoids that instant. Until the second one
is restarted or revoked, a restart of the first waits for it, as for any absent coordinator.

**Test.** `test_lone_coordinator_serves_after_a_second_dies_before_its_first_vote`.
