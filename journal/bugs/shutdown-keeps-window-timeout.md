# SIGTERM before a scheduled pause ended as a crash

An independent tester (a model) of the core suspected it from the code.

**How it showed.** A worker got SIGTERM during a window's `drain_lead_s`, while the streams' cache needed its memory. It
exited after 20.3 s with its layers, and streams paused for 10.3 s. Without the window it drained in 11.9 s.

**Cause.** `drain_worker` kept the timeout of a running pause, here 300 s. The planner forces a handover only after half
of that timeout.

**Fix.** The shorter of the two timeouts applies. The same run drains in 11.5 s. The streams that the remaining worker
has no room for still pause (5.3 s), as they do without the window.

**Test.** `test_drain_shortens_the_timeout_of_a_running_pause`.
