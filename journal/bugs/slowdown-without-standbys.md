# Without standbys, the recovery from a slowdown can take over 120 s (open)

**Found by** the simulations of figures-0.3.0.md: 69% of the new ceiling after a slowdown, with `--standby-mode off`, 24 desktops and 400 streams.

**State at fed05d0.** One simulated run of that scenario gives 70% over the 210 s after the slowdown. It is back at 80% after 80 s, and its
longest pause is 2.6 s, so that run keeps P5. A pool of four desktops, whose victim has more cache, is still at 49% after 150 s.
With warm standbys it recovers in 3 s.

**Cause.** The victim is the only source of its layers' cache. In the large run, its outgoing link is nearly full for 80 s, in which four of
its six layers leave. The time grows with the cache, and no plan can move a layer sooner than that link allows.

**No move meets the limit in the small pool.** Its victim owns 11 layers, each with 3.0 GB of cache. By the ceiling's formula, six layers on it allow 75% of
the new ceiling, and five allow 89%. So six layers must leave, and their 18 GB take 154 s at the link's full rate. Only a replay avoids that copy, and it pauses every stream.

**Leads.** In the small pool, the target gives all five layers to one node, which copies the innermost first and waits for the origin's weights in between.
In the large run, the first cutover did not settle within 20 s, and was revoked. From 90 s after the slowdown, the link is under
half full, although two layers have yet to leave.

**Attempts.** None. replay.md has an earlier one.

**Test.** `test_throughput_returns_if_the_throttled_node_has_the_only_cache` in tests/simulation/test_slowdown_limits.py, an expected failure.
