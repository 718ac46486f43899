# `bench` and `simulate` overwrote a scenario that was edited during the run

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With `scenario.toml` in the output directory, an edit during the run was gone at its end. 0.3.0 kept it.

**Cause.** An earlier fix moved the write of that copy from a run's start to its end, so that a failed start leaves none.

**Fix.** The copy is written only if the file is absent. A second tester showed that the report then read the edited file, as in 0.3.0,
and gave a tenth of the throughput after `duration_s` was raised tenfold. The report now uses the scenario that ran.

**Test.** `test_scenario_that_is_edited_during_its_run_is_kept` and `test_report_describes_the_scenario_that_ran` in tests/simulation/test_commands.py.
