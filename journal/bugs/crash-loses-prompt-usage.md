# A crash right after an admission loses the prompt's usage

**Found.** Two independent testers (models), each once, in request histories. All coordinators were killed within about 0.3 s of an admission. The request never got a token, and its prompt was not counted.

**Cause.** A prompt's usage reaches the usage file within 0.25 s. Without a first token the workers' log need not have the request, so [no leader counts it](usage-lost-at-stop.md).

**Fix.** The status of a stream or of a background response waits until the prompt's usage is in the store, or the request has a first token, which the log then has. Like an answer's last token, it waits for at most 1 s. A request without streaming needs no wait, because its client is confirmed nothing before the answer. A stream that is closed during the wait is released, as its client has no id.

**Rejected.** Adding the usage to the commit that saves the request would make the admissions of one key conflict.

**Cost.** A read and a commit before that status, which simultaneous admissions share. The first token of a request with one prompt does not wait for them.

**Tests.** `test_prompt_counts_after_a_crash_before_its_first_token` and the two tests after it, in `tests/gateway/test_usage.py`.
