# Equal prompts in one request gave equal samples without a seed

**Found by.** An independent tester (a model) of the clients. LangChain's `batch` sends such lists.

**Cause.** The seeds started again for each prompt, also if the pool had drawn the first one. The manual gave only the rule `seed + i`.

**Fix.** Without `seed`, choice `i` has the reported seed plus `i`. With it, each prompt keeps the seeds that it would have alone, so existing programs keep their tokens. The manual has both rules.

**Test.** `test_prompts_share_seeds_only_if_the_request_has_one` in `tests/gateway/test_completions.py`.
