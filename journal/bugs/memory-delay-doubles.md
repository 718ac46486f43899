# The memory cap's delay doubled without earlier pressure

Found by an independent tester (a model) of the core.

**How it showed.** After the first pressure, the cap stayed low for more than a minute.

**Cause.** The ceiling did not know the cap, so changes far above the cap counted as pressure. For the same reason, the
first sample could lower a cap that fitted, and a gain under 10% never restored one.

**Fix.** There is no ceiling while the allocatable memory reaches the cap.

**Tests.** `test_only_memory_below_the_cap_is_pressure` in `tests/desktop/test_limits.py`.
