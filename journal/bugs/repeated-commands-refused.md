# `model create`, `bench` and `simulate` refused their own files

**Found by.** An independent tester (a model) of the fix in [users-files-replaced.md](users-files-replaced.md).

**Symptom.** A second `model create DIR` with other options failed, so two consecutive examples of the manual of 0.3.0 did too.
After a `bench` that failed at its start, the same command with a corrected scenario failed with "scenario.toml differs".

**Cause.** That fix treated a synthetic model with another digest, and the copy of the scenario in a run directory, as a user's files.

**Fix.** `create` replaces a synthetic model whose tokenizer files are unmodified. Its options reproduce it, its layer files stay,
and a coordinator refuses to start with other weights than its pool's. Checkpoints and imported models are still refused.
The scenario is saved with the run's records, so a failed start leaves no copy.

**Test.** `test_create_replaces_a_synthetic_model_and_keeps_its_layers` and
`test_run_that_did_not_start_is_repeated_with_an_edited_scenario` in tests/models/test_user_files.py.
