# Log probabilities were computed for a reader that had left

**Found by.** An independent tester (a model), as a lead from the code.

**Symptom.** A second reader from index 0 starts a sequence that computes earlier log probabilities. After that reader
left, the sequence ran to its end as long as another coordinator still read the request.

**Cause.** The leader's request table learned only of the last gateway's departure.

**Fix.** The leader keeps the index at which each gateway began. At any departure, the sequence stops unless a remaining
gateway lacks log probabilities.

**Tests.** `test_backfill_ends_with_the_last_reader_that_needs_it` and
`test_remaining_readers_get_all_tokens_after_another_one_leaves` in `tests/leader/test_logprobs.py`.
