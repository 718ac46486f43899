# An outage of the leader and of layer 0's owner discards all cache (open)

**Found by** an independent tester (a model) of release 0.5.0, on real processes with default settings. No process fails.

**Steps.** Run three coordinators, two workers that are both needed, and four streams. Drop the packets of the leader and of the owner of layer 0 for 12 s, as if they shared a switch that reboots.

**Symptom.** Every stream was recomputed, and continued after 26 to 55 s (two of two runs).

**Control.** With the other worker behind the leader's switch, they continued after 1.6 s.

**Cause**, from reading the code. `_select_log_holders` in leader/sequence_state.py keeps the sequence log only on workers with the weights of layer 0, whatever their switch. The new leader gives up on the log
after 0.3 to 2 s (leader/takeover.py), although the pipeline cannot run yet, and fences with an empty base. Both the surviving and the returning workers then drop everything.

Standbys stay on their owner's switch, so both copies of the log are normally behind one switch. If the standby lacks the weights, the outage of one desktop with the leader and layer 0 should suffice. That was not run.

**No fix was attempted**, for lack of time. The takeover should wait for the log for as long as the pipeline cannot run, and the log should have a copy behind another switch.

**Test.** `test_outage_of_the_leader_and_an_owner_keeps_the_cache`, an expected failure.
