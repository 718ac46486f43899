# A full link fails the peer test, and its desktop is excluded

**Fixed** by the rules in [saved-cache.md](../saved-cache.md#full-links). The rest describes release 0.4.0.

**Open. Found by** an independent tester (a model) of the core's fixes, with `bench` on links shaped by `tc`, at `--scale 128` with six workers on four busy cores.

**Symptom.** The link of the desktop with most standbys fell to 25% for 35 s. In both of two runs that desktop was excluded, because its peers got "no answer".
The longest pauses were 2.4 s and 6.3 s, and all tokens were exact. Before the fix of activations-starve-on-full-link.md, one run paused for 57 s.

**Likely cause.** The peer test after a stall allows 1 s for new connections, whose packets queue behind the pushes or are dropped. A failed test excludes the node
even while its microbatches are in transit. The packets were not traced.

**Not tried, for lack of time.** Ignoring a failed test while `is_in_transit` holds. Only Linux tells a cut link from a slow one there, so other systems would take 6 s to find a cut.

**Test.** `test_worker_whose_full_link_delays_handshakes_is_not_excluded` in tests/simulation/test_stalls.py is an expected failure. It delays the handshakes directly.
