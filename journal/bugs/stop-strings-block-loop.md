# Long stop strings blocked the event loop

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A resume with 16 stop strings of 256 characters took 25 s, and the coordinator lost its
leadership.

**Cause.** For each token, each stop string was compared at every offset of the held text.

**Fix.** The search ends at the first offset that any stop string matches, so each character is rejected once.
That resume takes 0.4 s.

**Test.** `test_partial_matches_of_long_stop_strings_are_cheap` in `tests/gateway/test_request_ends.py`.
