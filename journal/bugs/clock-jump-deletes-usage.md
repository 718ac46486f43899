# A clock jump deleted daily usage

**Found.** An independent tester (a model) of failovers set one coordinator's clock a year ahead for 13 s. An exhausted key was admitted again.

**Cause.** Each save deleted the days that were 92 days old by the local clock.

**Fix.** A day is deleted only after 100 later days with usage, which a jump does not create. Gateways also publish their day, and one that a majority contradicts uses theirs.

**Cost.** A pool that is idle on some days keeps its rows longer. Each gateway renews a lease and reads the others' days every second. With one or two coordinators, a wrong clock still counts its own tokens on the wrong day.

**Tests.** `test_clock_jump_deletes_no_usage` and `test_majority_of_gateways_overrides_a_wrong_clock` in `tests/gateway/test_key_limits.py`. The old test of the retention was itself a jump of 92 days; it now writes every day.
