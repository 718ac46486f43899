# LiteLLM 1.83 accepts a stream that is cut inside a large event

**Found by.** An independent tester (a model) of the clients, on real processes.

**Symptom.** A response had 12 kB of `instructions`. Its reader paused after `response.created`, and the coordinator was killed. The stream
ended without an exception or a further event, in two of two runs. Without instructions it raised an error, and so did LiteLLM 1.116.2.

**Cause.** LiteLLM 1.83 hides a cut, and discards what follows its last read of 16 KiB. Both opening events repeat the instructions, so
that read ended inside the second. Its parser ignores a line that is not valid JSON.

**Open.** No fix was built. An event is one line for that parser, so the unfinished line of `lagging-litellm-accepts-cut-answers.md` cannot
be inside it. Padding cannot help an event above 16 KiB, and omitting the repeated fields would change the events that these clients get.

**A related report.** LiteLLM 1.83 showed `response.completed` for an incomplete response. For a model that no `Router` has, it requests no stream,
and always gives its emulated last event that name. The `status` in it is right, and so is the name with a `Router` or with 1.116.2.

**Test.** The expected failure `test_litellm_raises_an_error_for_a_cut_inside_a_large_event` in `tests/gateway/test_litellm_streams.py`.
