# A paused window and a raised CPU limit acted late

Found by an independent tester (a model) of the desktops' controls.

**How it showed.** A desktop that slept through the start of the lead time computed 15 s into its paused window.
`layerpool limit --reset` took 55 s after a fraction of 0.004.

**Cause.** The worker got the whole lead time as its timeout, or 20 s, whenever it noticed the window. And the compute
thread slept once, for a time that followed from the previous fraction.

**Fix.** The timeout is the time left until the window starts. The thread sleeps in steps of 0.25 s, and reads the fraction
again after each. Two tests had asserted the wrong timeouts (300 s when 120 s were left, and 20 s inside the window).

**Cost.** A worker that wakes inside a paused window stops at once, before its layers have moved.

**Tests.** `test_paused_window_stops_computation_at_its_start` in `tests/desktop/test_limits.py`, and
`tests/worker/test_cpu_fraction.py`.
