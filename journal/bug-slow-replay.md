# A large replay slows down as its streams resume (open)

**Found by** the simulations of figures-0.3.0.md. With 92e4259, all of 400 streams had resumed 478 s after the loss of twelve layers' cache.

**State at fed05d0.** In one simulated run, the first of 389 streams resumes after 8 s, and half of them after 178 s. Twelve have no
further token within 570 s, and `stream_stalled` follows at 600 s.

**Cause.** During a replay, the planner assumes `REPLAY_PROMPT_RATIO` replayed tokens for each stream, however many have resumed. Decodes then
seem cheap. After 118 s, a desktop of speed 0.35 got seven decode layers and one prompt layer, and that plan stayed. After 420 s it was 100% busy,
and all but two of the other 17 were below 65%.

**Lead.** Replayed tokens also fill the decode route, where each costs that desktop seven layers instead of one.

**Test.** `test_the_planned_load_follows_the_streams_that_have_resumed` in tests/planner/test_replay.py, an expected failure. It checks the
cause only: the whole scenario takes 16 minutes to simulate. A reduction to eight desktops failed, because the holders of two layers were six of them.
