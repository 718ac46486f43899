# Prefill can leave a stage no margin for a slowdown

**Fixed** for decodes of up to 0.8 s: see [route-division.md](../route-division.md). **Found by** a developer (a model), who throttled the only standby of test_slowdown_limits.py's pool at 45 start times of two seeds.

**Symptom.** One of those simulated slowdowns paused streams for 3.01 s, and the others for at most 2.9 s. The microbatches in flight had about ten prompt tokens beside 13 decodes, and the predicted gap was 1.34 s.
The pause was the same without speed probes.

**Cause.** `BudgetPolicy._get_gap_limit_s` limits a stage's work to 0.78 s in each cycle, which a slowdown to 30% turns into 2.6 s. But it allows 1.5 times the gap of the decodes alone if that is more.
Where decodes need 0.6 to 0.9 s of one stage, the prefill that is in flight at a slowdown can therefore lengthen a gap beyond 3 s. A worker defers prompt rows only after it has measured slow jobs.

**No fix was tried at first.** A strict limit would leave such pools little or no prefill on the decode route, which is the only one in some of them.

**Test.** `test_prefill_leaves_a_margin_for_a_slowdown`. `test_decodes_alone_leave_a_margin_for_a_slowdown` is its control.
