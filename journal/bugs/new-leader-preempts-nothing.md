# A recovery never ended after the loss of the leader and an owner

**Found by:** a long seeded run of the simulator, in seed 940782 of commit 76b2472. It was not tried on real processes.

**Symptom.** A worker failed for good while the leader changed. The others had room for the model with 211 entries per layer,
and the streams held 288. The pool reported that the workers were loading layers for 240 s, until the run ended. One worker
had no memory for its new layer beside that cache.

**Cause.** A recovery preempts streams when their cache fills the memory that the lost layers need. The scheduler preempted
only once it had a timing, which stood for "the leader has counted the capacity". A timing needs a speed for every owner of
the stored plan, and a new leader has none for an owner that it has never seen. So nothing was preempted, the layer never
loaded, and no plan with a timing followed.

**Fix.** `preemption_capacity` is infinite until the leader has counted it, and preemption no longer needs a timing.
On that commit with this change, the seed's streams resume 7 s after the faults end.

**Cost.** A new leader now preempts after 6 s of such a recovery, as an established one does, even if the owner returns later.

**Tests.** `tests/simulation/test_takeover_preemption.py`.
