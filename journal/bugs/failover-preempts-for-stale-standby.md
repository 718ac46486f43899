# A new leader preempts a stream for a returning standby's stale copies

**Fixed.** A new leader also waits 6 s for a lower capacity to last, and standbys no longer count towards a preemption ([saved-cache.md](../saved-cache.md)). The rest describes release 0.4.0.

**Found by.** An independent tester (a model) of the scheduler's last fixes, on real processes, in two of two runs. It predates b13ad5f.

**Symptom.** A standby's worker was frozen while the cache grew, and returned during a leader's failover. The new leader preempted a stream at once.
With costly tokens, that stream paused for 10.6 s, against 4.7 s without the freeze. All tokens were exact.

**Cause.** By the code, the leader's first sample of the capacity includes that worker's stale copies. Preemption waits 6 s for a lower capacity
to last, which needs an earlier, higher sample (`leader/transitions.py`, `leader/placement.py`).

**Open.** No fix was tried.

**Test.** `test_brief_lack_of_memory_at_a_takeover_preempts_no_stream`, whose case with a new leader is an expected failure. It supplies the
samples of the capacity, and runs no frozen worker.
