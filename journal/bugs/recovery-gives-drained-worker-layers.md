# A recovery gave layers to a drained worker (open for its second copies)

**Found by** a model that compared the manual with that of 0.3.0.

**Symptom.** While a drain was blocked, another worker's failure or lowered limit moved layers to the drained one.

**Cause.** Those moves had a finite price, and the test of whether the model fits counted all of that worker's memory.

**Fix.** Its memory counts only for the layers that it decodes, in the planner, the leader and `status`. No cutover gives it others.

**Cost.** The pool refuses requests, and names the drain, where that worker could have kept it serving. `drain --undo` ends that.

**Open.** A draining worker keeps second copies until they are replaced. If their owner fails meanwhile, it takes over those layers.
No implementation keeps both promises in that state. Streams resume about 1 s after the loss of an owner with a warm standby, so some node must compute the
layer by then. The draining worker has the only cache, and one real-sized layer's cache of 1.7 GB needs 14 s to reach another node. Letting standbys send their
cache would therefore still pause all streams for 14 s for each layer. Dropping the copies at the start of a drain only turns the pause into a replay.
The short pause has precedence, and the drain then moves those layers again.

**The same rule can cost a preemption.** An independent tester (a model) drained a worker without layers while eight streams were growing. Without the drain, the planner
would later have moved layers to it, to make room for their cache. With it, streams were preempted. No layer moved, and waiting would not help, since a drained worker
gets no layer even as a last resort. `drain --undo` makes its memory available again.

**Tests.** `test_drained_worker_gets_no_layers_as_a_last_resort` and `test_recovery_gives_a_drained_node_no_layer_although_that_is_fastest`.
`test_drained_node_with_the_only_cache_gets_no_layer` is an expected failure.
