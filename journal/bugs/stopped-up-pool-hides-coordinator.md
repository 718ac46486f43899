# A stopped `up` pool hid the machine's coordinator

**Found by.** An independent tester (a model) of the manual.

**Symptom.** After `up`, Ctrl-C and `coordinator`, `status` in that directory reported an unknown API key.

**Cause.** `.layerpool/cluster.json` had precedence whenever it existed.

**Fix.** It comes last if no launcher holds the lock of its directory. Deleting it at exit would miss a kill.

**Test.** `test_only_a_running_up_pool_precedes_the_coordinator` in tests/coordinator/test_operator_mistakes.py.
