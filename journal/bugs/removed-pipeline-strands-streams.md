# The streams of a removed pipeline waited for another one's download

**Found by.** An independent tester (a model) of the core, on real processes. 0.3.0 has the bug too.

**How it showed.** Two workers served two streams, while two others downloaded the weights of a second pipeline. One of the first two
froze for 15 s, or was paused for 25 s. Both then formed a new pipeline and served new requests, but the two streams got no token in
the 45 s that were observed after that. With one pipeline, the freeze paused them for 16.7 s.

**Cause.** The layout removes a pipeline that cannot run for 10 s. The router then gave its streams to any pipeline, also a loading one,
and it moves only requests without a token again. The fix in `division-stops-requests.md` applied only while the stream's pipeline existed.

**Fix.** A stream with tokens goes only to a serving pipeline, and waits in its gateway until there is one. The freeze now pauses the
streams for 21.4 s, and the pause for 14.4 s.

**Cost.** While no pipeline serves, those streams are in no pipeline's `waiting_count`. They reach the first one that serves with its
next report, so queued new requests can start up to 0.4 s before them (by the report interval; not measured).

**Test.** `test_freeze_moves_no_stream_to_a_loading_pipeline`, with the longer freeze.
