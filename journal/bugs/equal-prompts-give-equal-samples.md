# With a list of prompts, choice `i` did not have the documented seed

**Found by.** An independent tester (a model) of the clients. Equal prompts in one request, as LangChain's `batch` can send them, gave equal samples.

**Cause.** The seeds start again for each prompt, so that a prompt has the tokens that it would have alone. The manual gave only the rule `seed + i`.

**Fix.** The manual has the whole rule. `n` gives independent samples.

**Undone.** Distinct seeds for a request without a `seed`. Sending the reported seed then no longer reproduced the answer, which another tester's checker showed.

**Test.** `test_reported_seed_reproduces_a_list_of_prompts` in `tests/gateway/test_completions.py`.
