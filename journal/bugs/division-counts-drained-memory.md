# Two pipelines stayed down although their nodes together could serve

**Found by** a model that fixed the drains, as a lead, and confirmed in the simulator by another.

**Symptom.** Each of two pipelines had a draining worker, and lost so much other memory that it refused requests. One pipeline of all remaining nodes could have
served, with the layers that one draining worker still owned. They never merged.

**Cause.** A drained worker gets no further layers, but the division into pipelines counted all of its memory. It therefore took both pipelines for working ones.

**Fix.** The division asks `can_serve_during_drains`, like the leader and `status`.

**Cost.** None measured.

**Not confirmed.** The same lead said that the division ignores cut links. In ten simulated pools, a drain left a pipeline two nodes that could not connect.
Each drain ended within 25 s.

**Test.** `test_pipelines_merge_if_each_has_enough_memory_only_on_a_drained_worker` in tests/simulation/test_division_during_drains.py.
