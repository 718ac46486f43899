# Streams pause for over 3 s without a crash (one cause fixed)

**Found by** the simulated days of figures-0.3.0.md: nine of 40, and 5.3 s in the evening scenario.

**State at fed05d0.** The evening's longest pause is 2.8 s until its last event. That event kills two desktops that still own layers,
60 and 90 s into their drains, and pauses streams for 14.9 s. The random days were not run again.

**Reproduction.** A small pool has the shape of day 116: long prompts, five full desktops, and one large one that is the standby of all
their layers. A single slowdown of the large one pauses streams for 3.8 s.

**Trace.** No node is excluded, no request is preempted and no layer moves. The victim's incoming link is about half full, so this is
not the saturated link of day 116, which has no test.

**Cause.** The pause begins 5 s after the slowdown. A prompt job gets half of the compute thread if rows are deferred while few decodes are queued,
and keeps that share until it ends. On the throttled node one such job lasted 1.3 s, and the decodes queued behind it.

**Fix.** On a throttled decode owner, no background job is assured more than `MIN_PROMPT_SHARE`. With that share the longest pause was 2.8 s.
Two other seeds give 2.5 and 2.4 s; they were not run without the fix.

**Cost.** Deferred prompt rows can stay longer on that node. That was not measured, nor was the fix on real processes or in a large pool.

**Wrong guess.** The limits of `BudgetPolicy` seemed too high, but the decode route carried no prefill during the pause.

**Test.** `test_a_slowdown_of_the_only_standby_pauses_no_stream_under_long_prompts` in tests/simulation/test_slowdown_limits.py fails without the fix.
