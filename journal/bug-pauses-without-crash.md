# Streams pause for over 3 s without a crash (open)

**Found by** the simulated days of figures-0.3.0.md: nine of 40, and 5.3 s in the evening scenario.

**State at fed05d0.** The evening's longest pause is 2.8 s until its last event. That event kills two desktops that still own layers,
60 and 90 s into their drains, and pauses streams for 14.9 s. The random days were not run again.

**Reproduction.** A small pool has the shape of day 116: long prompts, five full desktops, and one large one that is the standby of all
their layers. A single slowdown of the large one pauses streams for 3.8 s.

**Trace.** No node is excluded, no request is preempted and no layer moves. The victim's incoming link is about half full, so this is
not the saturated link of day 116, which has no test. The victim is 100% busy before the slowdown, at token gaps of up to 1.3 s.
`STAGE_WORK_LIMIT_S` assumes at most 0.78 s of work on a stage in one cycle, and the work in flight takes 3.3 times as long after the slowdown.

**Suspected cause, not confirmed.** `BudgetPolicy._get_gap_limit_s` exceeds that limit in two ways. It treats the excess of the measured gap
over the predicted one as latency, which no slowdown scales, and it always allows 1.5 times the gap of the decodes.

**Attempts.** None.

**Test.** `test_a_slowdown_of_the_only_standby_pauses_no_stream_under_long_prompts` in tests/simulation/test_slowdown_limits.py, an expected failure.
