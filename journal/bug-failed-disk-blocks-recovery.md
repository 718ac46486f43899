# A running coordinator with a failed disk blocked every recovery

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** No log named it, and `--lost-coordinator` had no effect.

**Cause.** It answered each poll, so it was not missing, but it never reported its log.

**Fix.** After 10 s in that state the others name it, and the option leaves it out. They do not
proceed by themselves: a read error may be temporary, and the disk may hold the last copy of a write.

**Cost.** None.

**Test.** `test_coordinator_with_unreadable_disk_is_named_and_can_be_left_out`.
