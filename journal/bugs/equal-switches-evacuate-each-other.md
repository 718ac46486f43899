# Equally many desktops on two switches evacuated each other without end (PL1)

**Found by** an independent tester (a model) of desktops and placement, on real processes.

**Symptom.** After a join had made two switches equal, all workers of one were marked as leaving, then all of the other, and so on. Each round moved the whole model.

**Cause.** The zones were computed before the joiner was assigned. The tie then changed the pipeline's zone, so its former zone seemed to lack a pipeline, and a split began.
The zone followed the staying nodes, so the evacuated ones were released into the same pipeline.

**Fix.** A change starts only if it lowers the cost of the division that all pending moves lead to ([division-convergence.md](../division-convergence.md)).

**Cost.** The stored layout has a further optional field.

**Tests.** `test_join_that_makes_two_switches_equal_converges` and `test_layout_reaches_a_fixed_point_after_each_event`.
