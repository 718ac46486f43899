# A batch ran after its window (BG8)

**Found by.** A tester (a model), on real processes.

**Symptom.** With the coordinator off for 35 s, a batch with a window of 20 s ran and was charged.

**Cause.** The window counted only the ledger's uptime.

**Fix.** Each run takes the remaining time from the pool's wall clock, and then counts on the boot clock. It records a jump that it sees, so that a later restart does
not apply it.

**Cost.** A clock that is set ahead while no coordinator serves expires the unfinished lines. Nothing distinguishes that from an outage.

**Test.** `test_the_window_includes_the_time_without_a_coordinator` and `test_a_restart_after_a_clock_jump_keeps_the_window`.
