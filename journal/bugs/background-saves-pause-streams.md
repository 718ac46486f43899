# Large saves paused every background stream

**Found by.** An independent tester (a model) of recent fixes, on real processes.

**Symptom.** 300 background streams with 20 alternatives paused for 8.2 s, and another key's plain one for 6.9
s. 0.3.0 paused for 0.3 s.

**Cause.** The rate limit for sent tokens was one queue without a bound on the wait, and each save repeats the
log probabilities since the checkpoint.

**Fix.** Each response has an equal share of the rate, and an interval of at most 1.5 s. In two runs, the pauses were up to 2.8 s
and 1.9 s, with the pool and the clients on four cores. The cost is that such a load writes above the rate
limit. Saving only new tokens would need several keys for each response, and was not built.

**Test.** `test_rate_limit_of_saves_has_a_maximum_interval` in `tests/gateway/test_background_responses.py`.
