# A crash right after an admission loses the prompt's usage

**Found.** Two independent testers (models), each once, in request histories. All coordinators were killed within about 0.3 s of an admission. The request never got a token, and its prompt was not counted.

**Cause.** A prompt's usage reaches the usage file within 0.25 s. Without a first token the workers' log need not have the request, so [no leader counts it](bug-usage-lost-at-stop.md).

**Open.** Any later token of the request counts the prompt. A fix would add the usage to the commit that saves the request, where the admissions of one key would then conflict. It was not built.

**Tests.** The expected failure `test_prompt_counts_after_a_crash_before_its_first_token` in `tests/gateway/test_usage.py`.
