# A large replay slows down as its streams resume (open)

**Found by** the simulations of figures-0.3.0.md. With 92e4259, all of 400 streams had resumed 478 s after the loss of twelve layers' cache.

**State at fed05d0.** In one simulated run, the first of 389 streams resumes after 8 s, and half of them after 178 s. Twelve have no
further token within 570 s, and `stream_stalled` follows at 600 s.

**Cause.** During a replay, the planner assumes `REPLAY_PROMPT_RATIO` replayed tokens for each stream, however many have resumed. Decodes then
seem cheap. After 118 s, a desktop of speed 0.35 got seven decode layers and one prompt layer, and that plan stayed. After 420 s it was 100% busy,
and all but two of the other 17 were below 65%.

**An attempt to continue.** In `PipelinePlanner._create_model`, the prompt ratio fell linearly from `REPLAY_PROMPT_RATIO` with no running stream
(or during a recovery) to the measured ratio with all of them. The same run then resumed half of the streams after 153 s, and all after 479 s.
It was not kept, because `test_nodes_that_join_during_a_long_replay_speed_it_up` fails with it. That test and `test_plans_suit_the_replay_until_it_has_ended`
report all streams as running during the replay. With `paused_count` at 199 of 200 the latter passes, but the joiners still gain nothing. That was not traced.

**Lead.** Replayed tokens also fill the decode route, where each costs that desktop seven layers instead of one.

**Test.** `test_the_planned_load_follows_the_streams_that_have_resumed` in tests/planner/test_replay.py, an expected failure. It checks the
cause only: the whole scenario takes 16 minutes to simulate. A reduction to eight desktops failed, because the holders of two layers were six of them.
