# A response could be cancelled after its stop string

**Found by.** An independent tester (a model) of recent fixes, on real processes.

**Symptom.** For a background response that had ended at a stop string after 136 tokens, another coordinator
answered `cancelled`, `in_progress`, and a 400 for the next turn.

**Cause.** A restore searches only 64 tokens for stop strings, to bound its time on the event loop.

**Fix.** These requests search the remaining tokens first, in slices of the key's share of the loop.

**Test.** `test_response_that_reached_a_stop_string_is_finished_on_every_gateway` in
`tests/gateway/test_background_responses.py`.
