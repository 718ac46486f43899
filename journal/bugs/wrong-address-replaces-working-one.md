# A wrong advertised address replaced the working one on each worker

**Found by.** An independent tester (a model) of the manual.

**Symptom.** A desktop that restarted after one run of its coordinator with a wrong `--advertise-host` never returned without mDNS.

**Cause.** The worker saved only the advertised addresses.

**Fix.** It also saves those at which a coordinator currently answers.

**Test.** `test_worker_saves_the_address_at_which_its_coordinator_answers` in tests/coordinator/test_operator_mistakes.py.
