# A recovery gave layers to a drained worker (open for its second copies)

**Found by** a model that compared the manual with that of 0.3.0.

**Symptom.** While a drain was blocked, another worker's failure or lowered limit moved layers to the drained one.

**Cause.** Those moves had a finite price, and the test of whether the model fits counted all of that worker's memory.

**Fix.** Its memory counts only for the layers that it decodes, in the planner, the leader and `status`. No cutover gives it others.

**Cost.** The pool refuses requests, and names the drain, where that worker could have kept it serving. `drain --undo` ends that.

**Open.** A draining worker keeps second copies until they are replaced. If their owner fails meanwhile, it takes over those layers.
Only an owner can send a cache, so the alternative is a replay of all streams, against the promise of a short pause with a warm standby.

**Tests.** `test_drained_worker_gets_no_layers_as_a_last_resort` and `test_recovery_gives_a_drained_node_no_layer_although_that_is_fastest`.
`test_drained_node_with_the_only_cache_gets_no_layer` is an expected failure.
