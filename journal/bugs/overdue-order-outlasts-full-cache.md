# Replays no longer ran shortest first after memory had returned

**Found by** an independent tester (a model) of [the fix for a starving stream](preempted-stream-starves.md), from the code. Its runs on real processes were inconclusive.

**Symptom.** In the scheduler alone, 16 streams of 400 tokens and 5 of 2,000 lost their cache, and only a few fitted for 20 s. Once all fitted again,
the short ones had resumed after 6.0 s, behind long ones. Before that fix they needed 2.75 s.

**Cause.** Streams without a token for 15 s were ordered by their pause while the cache was full, and kept that order afterwards.

**Fix.** Once all waiting interrupted streams fit together, they are ordered by length again, and the short ones need 2.75 s. While only some fit,
the pause still decides, since shorter streams could otherwise take a long one's memory.

**Cost.** None measured: under overload, the longest pause was unchanged in all 16 runs, with 3 and 6 other keys.

**Test.** `test_overdue_streams_replay_shortest_first_once_memory_has_returned` in `tests/scheduler/test_overload.py`.
