# One long prompt with several choices slowed other streams fivefold

**Found by.** An independent tester (a model) of the clients.

**Symptom.** During a prompt of 4,000 tokens with `n: 4`, another key's median token gap rose from 0.045 to 0.224 s.
With `n: 1` it doubled, as promised.

**Cause.** Each waiting prompt may add one gap of prefill. Choices that only waited for their sibling's blocks counted too.

**Fix.** The prefill budget omits a sequence whose next blocks another one is computing.

**Failed attempt.** Without matching the waiting sequence again, its prefix was one commit old and the gap stayed at four times.

**Cost.** Such a prompt takes as long as with one choice: 20 s instead of 13 s in that run.

**Test.** `test_choices_that_share_a_long_prompt_count_as_one_prompt` in `tests/scheduler/test_batch_requests.py`.
