# A new prompt reported `cached_tokens` after a preemption (US8)

**Found by.** An independent tester (a model) of the data path: 800 cached tokens, although no prompts shared one.

**Cause.** The count was the length of the reused prefix at the first token. A preempted prompt continues from its own blocks.

**Fix.** It is the least such length of all the admissions before the first token. The sequence log carries it to the next leader.

**Test.** `tests/scheduler/test_cached_counts.py`.
