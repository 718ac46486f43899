# With a fixed count and switch labels, pipelines were recreated in a loop (PL2)

**Found by** an independent tester (a model) of desktops and placement, on real processes.

**Symptom.** A steady pool created 25 pipelines in 100 s. In another, a worker left and rejoined its pipeline every 2 s.

**Cause.** Each split changed the pipelines' zones, from which the zones' counts were derived, so a dissolution followed. A worker that was evacuated for the slowest
pipeline was assigned anew, to the pipeline of its switch.

**Fix.** The layout stores each move's destination, and a change must lower the division's cost ([division-convergence.md](../division-convergence.md)).

**Cost.** In 2 of 3,357 random divisions, the pool settles with one pipeline fewer than before.

**Tests.** `test_fixed_count_is_reached_on_unequal_switches` and `test_layout_reaches_a_fixed_point_after_each_event`.
