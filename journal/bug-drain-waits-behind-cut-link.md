# Open: a drain may not end if its owner cannot reach the only spare

**Found by** an independent tester (a model) of the fixes for cut links.

**Symptom.** Under load, the worker was still `draining` after 130 s, without `drain_blocked`. With the link intact,
the drain took 4 s.

**Cause, by reading.** The planner learns only of cut links that microbatches cross. It waits for a copy of the cache
over another one.

**Failed attempt.** Every 10 s of a drain, test the links from the owner to the holders of its layers, and give the
failed ones to the planner. Two drains of real processes then ended, after 13 and 41 s, but the test below still failed,
for an unknown reason. The change was not kept.

**Test.** The expected failure `test_drain_ends_although_the_owner_cannot_reach_the_only_spare` in
`tests/simulation/test_cut_links.py`.
