# A large replay slowed down as its streams resumed

**Found by** the simulations of figures-0.3.0.md. With 92e4259, all of 400 streams had resumed 478 s after the loss of twelve layers' cache.

**Symptom.** In one simulated run of fed05d0, the first of 389 streams resumed after 8 s, and half of them after 178 s. Twelve had no
further token within 570 s, and `stream_stalled` follows at 600 s.

**Cause.** During a replay, the planner assumed `REPLAY_PROMPT_RATIO` replayed tokens for each stream, however many had resumed. Decodes then
seem cheap. After 118 s, a desktop of speed 0.35 got seven decode layers and one prompt layer, and that plan stayed. After 420 s it was 100% busy,
and all but two of the other 17 were below 65%.

**Fix.** The planned prompt ratio falls linearly to the measured one with the share of the paused streams that have resumed
(`LoadEstimator.get_replay_load`).

**Failed attempt.** The first version counted all running streams as resumed. In the scenario every stream pauses, so it is the same there: half resumed
after 153 s, and all after 479 s. It failed `test_nodes_that_join_during_a_long_replay_speed_it_up`, whose view reports every stream as running
during the replay. With 199 of 200 streams paused, that test's joiners did gain, but after 125 to 150 s, where the test allows 100 s. With all 200 paused
they gained in time. The difference is the search's path. The test is unchanged.

**Larger losses still take longer.** The scenario's victims follow from the plan, so runs of different commits lose different nodes. One simulated run each:

| Victims, and their share of the speed | First stream | Half | All |
| --- | --- | --- | --- |
| 6, 26%: the run above, with the first version | 8 s | 153 s | 479 s |
| 9, 37%: the same seed with the final version | 61 s | 207 s | 2 of 389 not within 570 s |
| 7, 30%: seed 17, whose lost weights only the origin had | 125 s | 284 s | 40 of 391 not within 570 s |

Such a stream gets `stream_stalled` after `stall_timeout_s`, as P4 says, and can be resumed. 92e4259 was not run with those two losses.

**Open: a replay can outlast the stall timeout.** A reduction of the scenario to eight desktops loses 37% of the speed and 38,000 entries. In that run:

| Part | Time |
| --- | --- |
| Loading the lost layers' weights | 104 s |
| The replay alone, by the cost model, on all of the remaining speed | about 440 s |
| The last stream's first token | after 650 to 700 s |

**A defect in that run: the longest replay stayed on the slower route.** Both routes used the same five desktops, where the prompt route gets 15% of the time.
A stream of 7,248 tokens replayed there at 19 tokens/s. Meanwhile the decode route, which had replayed 55 tokens/s, had no replay left, and served new requests.
Such a replay now changes to the decode route, and the prompt route starts nothing until it has resumed (`release_slow_replay`). That stream resumed after 667 s instead
of 853 s; the others did not change. The cost is a gap of 1.6 s for the running streams meanwhile, and later first tokens.

**Why the rest stays open.** On a later commit the warm-up ended with other streams, and no replay was left on the prompt route. The last stream resumed after 699 s.
The four fastest desktops were 90 to 99% busy throughout, and the slowest 69%.

| Failed attempt: a longer gap for resumed streams | Last stream | Longest later pause |
| --- | --- | --- |
| 1.6 s, as it is | 699 s | 2.5 s |
| 2.6 s | 647 s | 4.1 s |
| 8 s, with the earlier streams | 553 s | 14 s |

So this pool meets 600 s only if its resumed streams nearly stop, against the documented 1.6 s. No scheduler meets it for every loss: the replay's work grows with the
cache, and the remaining speed can be arbitrarily low. P4 then requires the error after `stall_timeout_s`, and the stream can be resumed. The 24-node runs were not traced again.

**Tests.** `test_every_stream_of_a_large_replay_resumes_before_the_stall_timeout` in tests/simulation/test_long_replay.py is the expected failure for that.
The change of routes has `test_last_replay_leaves_a_slow_prompt_route_and_precedes_new_prompts`.
The first fix has `test_the_planned_load_follows_the_streams_that_have_resumed` in tests/planner/test_replay.py. It checks the cause only, because the whole
scenario takes 16 minutes to simulate.
