# Two coordinators with one name evicted each other without end

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A machine was replaced under the same `--name`, and later booted again. Both rejoined every
few seconds, and the failure of one other coordinator then stopped the pool.

**Cause.** A join removes any member of its name, and the peer lists took whichever certificate had
answered last. Only an enrollment checked for a running holder of the name.

**Fix.** As for workers, a coordinator joins only if the listed holder of its name does not respond. Of two
reports with one name, a peer list takes that of the running member, or else the one that it already has.

That check compared certificates, so it missed a machine with a copy of the data directory, as a second
independent tester (a model) showed. After a stop of the whole pool both copies even started a recovery, in 2
of 3 runs. The check now compares the address too, and precedes a recovery as well.

On an existing etcd nothing checked the name, as a third one showed: each copy overwrote the other's registration, and the
others answered 503 while the hidden one led. A lease now requires that no other address is registered under the name. The
coordinator without it closes its API and waits. That costs a read a second, up to 3 s after a crash with a change of address,
and one store timeout at a start while that etcd is down.

**Cost.** One more request, in a join or recovery under a new certificate or address. If the other
coordinators list different copies, both wait until one is stopped.

**Test.** `test_second_coordinator_with_a_name_waits_for_the_first`,
`test_replaced_coordinator_stays_out_while_its_successor_responds` and
`test_copy_of_the_newest_log_starts_no_second_recovery`.
