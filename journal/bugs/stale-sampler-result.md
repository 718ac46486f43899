# A quick resume changed a token under a draft model and a schema (WA1)

**Found by.** An independent tester (a model) of the data path, on real processes. No process failed.

**Symptom.** Two streams under a JSON schema closed their connections after a token and resumed at once. Within 90 s, one got another token than the reference.

**Cause.** The leader matched a sampler's result by request id and token index. A resume created a second job for the same index. That job recorded the
current draft, but did not send it. The first job's result answered it, so the masks of the old draft applied to the tokens of the new one.

**Fix.** Each job has an id that its process never reuses, also in a later term, and a result has that id in place of the index. The leader keeps the job
that it sent, and takes the index and the draft from it, so the two cannot differ.

**Cost.** One integer in each job.

**Test.** `test_result_of_an_earlier_job_for_the_same_token_is_ignored` in `tests/leader/test_parameters.py`.
`tests/promises/test_quick_resumes.py` sends the combination to real processes. It did not hit the race in one run on 0.5.0, so it is a search and no proof of the fix.
