# Codex got lasting 400s with the documented settings

**Found by** an independent tester (a model) of release 0.5.0, with Codex CLI 0.183.

**Symptom.** After the model had called `view_image`, each later turn got `400 Invalid enum value 'input_image'`. With `--sandbox danger-full-access`, every request got a 400.

**Cause.** The pool serves neither images nor a live web search, and the settings in docs/api.md left both tools enabled.

**Fix.** Those settings disable both, which the tester had found to avoid the errors. The gateway still refuses such requests, since it cannot serve them.

**Test.** `test_documented_codex_settings_disable_the_tools_that_the_pool_refuses` checks the page only; the suite does not run Codex.
