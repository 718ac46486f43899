# Second copies filled a link, and a healthy desktop was excluded

**Found by** the simulated day 116 of figures-0.3.0.md: long prompts, 24 desktops, and one with 64 GB that follows 24 layers.

**Symptom.** Before any fault, streams paused for up to 8.8 s. The leader excluded that desktop again and again, because microbatches stalled there.
One exclusion lost the only cache of a layer, and the replay paused streams for 262 s.

**Cause.** Each followed layer sends about 4 MB/s at that load, so the pushes filled the desktop's link. Flows share a full link equally, and the
activations were one flow among twenty. Only third copies had a limit, in the planner and in the follower.

**Fix.** The follower measures its pushes, and suspends standbys while they take over 70% of its link (`PushLimiter`). The planner cannot do this alone: the
copies were made while the pool was idle, and its estimate of the load lags. It now starts no second copy that its prediction has no room for.

In the first 260 s of that day, no node was then excluded. The longest pause was 2.2 s, except one of 4.2 s (pauses-without-crash.md).

**Cost.** A layer with a suspended or refused standby has one copy, so its owner's crash causes a replay. On a full link, those copies fell behind before too.

**That fix was incomplete.** After the link slowed down under a backlog, the pool still paused for 40 s: see activations-starve-on-full-link.md.
The first version of the test had such a change at the end of its warm-up, and passed or failed with unrelated changes.

**Review of the replaced test,** by a second reader (a model). The replacement was less strict in three ways.

| Difference | Finding | Result of the review |
| --- | --- | --- |
| The link no longer slows down under a backlog | With the fix, that run still pauses for all of its 40 s. The healthy desktop received 40 times the link's rate until the limit began. It was excluded 10 s later, and 11 streams were preempted. | It is back, as an expected failure over several seeds. After an unrelated change of timing, seeds 1 to 4 paused for at most 2.4 s, and seed 5 for 40 s. |
| Nothing checked that standbys remain | Suspending all of them would have passed. | The check of 12 current layers is back. 24 are. |
| The passing test allows 10 s, not 3 s | It pauses for 3.3 s, and for 40 s with `PushLimiter` disabled. | Unchanged: the 3 s have their own expected failure. |

**Failed attempt.** A test that lowers the link to 20% after the warm-up paused streams for 14 and 40 s, but for 29 s without standbys too, so it does not show this cause.

**Tests.** `test_the_pushes_to_standbys_do_not_stop_the_pipeline` in tests/simulation/test_full_link.py, whose pool paused for 40 s without
the fix and 3.3 s with it; tests/worker/test_push_limit.py; `test_a_joiner_gets_no_more_second_copies_than_its_link_can_follow`. It was not run on real processes.
