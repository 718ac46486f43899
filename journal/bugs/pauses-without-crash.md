# Streams paused for over 3 s without a crash

**Found by** the simulated days of figures-0.3.0.md: nine of 40, and 5.3 s in the evening scenario.

**State at fed05d0.** The evening's longest pause is 2.8 s until its last event. That event kills two desktops that still own layers,
60 and 90 s into their drains, and pauses streams for 14.9 s. The random days were not run again.

**Reproduction.** A small pool has the shape of day 116: long prompts, five full desktops, and one large one that is the standby of all
their layers. A single slowdown of the large one pauses streams for 3.8 s.

**Trace.** No node is excluded, no request is preempted and no layer moves. The victim's incoming link is about half full, so this is
not the saturated link of day 116 (standbys-fill-link.md).

**Cause.** The pause begins 5 s after the slowdown. A prompt job gets half of the compute thread if rows are deferred while few decodes are queued,
and keeps that share until it ends. On the throttled node one such job lasted 1.3 s, and the decodes queued behind it.

**Fix.** On a throttled decode owner, no background job is assured more than `MIN_PROMPT_SHARE`. With that share the longest pause was 2.8 s.
Two other seeds give 2.5 and 2.4 s; they were not run without the fix.

**Cost.** Deferred prompt rows can stay longer on that node. That was not measured, nor was the fix on real processes or in a large pool.

**Wrong guess.** The limits of `BudgetPolicy` seemed too high, but the decode route carried no prefill during the pause.

**Test.** `test_a_slowdown_of_the_only_standby_pauses_no_stream_under_long_prompts` in tests/simulation/test_slowdown_limits.py fails without the fix.

## After both fixes

One simulated run each. The other 38 days were not run again.

| Scenario | Longest pause |
| --- | --- |
| The evening, without its last event | 2.6 s |
| Day 139 | 1.8 s after a slowdown to 30%, and 3.1 s after a further one to 20%, which P5 does not cover |
| The first 260 s of day 116 | 4.2 s, during three slowdowns; otherwise 2.2 s |
| render.toml with `speed_noise = 0.25` | 1.7 s. Layers moved in two cutovers, both within 1.1 s of the slowdown, so the noise caused no thrashing. |

**A full link at a node with several stages.** In that pause of day 116, one node received the activations of five stages, the pushes of 17 layers
and four copies, and its link was 90 to 100% busy. A small pool of that shape pauses for 2.4 to 4.1 s without a fault. The likely cause is that
activations have no priority on the wire, and wait at each of the node's stages. In one run, the leader then revoked the epoch for a lost microbatch.

**Failed attempt.** `PushLimiter` also counted the activations. With a limit of 85% for both, three seeds went from 3.5, 2.9 and 4.1 s to 2.4, 2.9 and 4.1 s.
With 70%, they gave 2.4, 4.1 and 5.7 s.

**Fix and tests.** See activations-starve-on-full-link.md. With 4ed424b, the first 260 s of day 116 had a longest pause of 2.3 s, with the same overlapping slowdowns.
