# A lowered limit stopped all streams for a copy that the recovery abandoned

**Found by** an independent tester (a model) of the fix in lowered-limit-preempts-streams.md, on real processes. That fix caused it.

**Symptom.** The only receiver had a cap of 20 Mb/s. The owner evicted weights after 8 s, and all streams stopped for 7 s. The recovery then kept the plan, and preempted two or three streams anyway.

**Cause.** After a large loss of memory, the cache was protected however long the target's copies took. The recovery weighs the same copies against a preemption, and rejected them.

**Fix.** A small excess is protected only for copies of under 20 s that are also faster than a replay of the whole cache. In the tester's script, the owner now evicts nothing, and six of ten streams pause for at most 1 s (one run).

**Cost.** Without a warm standby and with slow copies, a lowered limit preempts streams although the pool has room, as in 0.5.0.

**Open.** A link that is cut but not yet tested predicts a fast copy, so the streams still wait for it until the eviction. The tester saw a pause of 21 s in one of two such runs. It was not run again, and has no test.

**Test.** `test_streams_wait_only_for_a_copy_that_a_recovery_would_await`.
