# A freeze of 0.95 s caused 503s

**Found by** an independent tester (a model) of the workers' data path.

**Symptom and cause.** If the pool needs a worker, its heartbeats time out after 0.7 s, so that requests are refused
within 1 s of a lasting fault. A freeze of up to 1 s must refuse none.

**Fix.** The timeout stays. A request that arrives within 0.85 s after it waits for the rest of that time, and is
admitted if the worker returns. A closed connection is refused at once, as before.

**Rejected on paper.** A timeout of 1 s: heartbeats, ticks and reports add 0.4 s of uncertainty, so it breaks one
promise or the other.

**Cost.** After a lasting freeze, `/health` fails and admission ends as early as before, but the first 503s reach
their clients up to 0.85 s later.

**Test.** `tests/simulation/test_silent_workers.py::test_only_a_long_freeze_of_a_needed_worker_causes_refusals`.

An independent tester (a model) then measured both sides on real processes. Nine freezes of 0.98 s refused nothing. After a
lasting freeze or partition, admission ended within 0.92 s, but the first 503 arrived at 1.65 to 1.78 s, not within the
guaranteed second. That stays open, as `test_first_refusal_arrives_within_a_second_of_a_lasting_freeze`.

**The two promises conflict.** Until 1 s has passed, a coordinator observes the same in a freeze of 1 s as in a lasting one. So any 503 that it
sends within that second, it also sends in the short freeze. The brief demands the refusal but no time for it, and a
request that waits 0.85 s for its answer is never admitted wrongly, so the delay stays.
