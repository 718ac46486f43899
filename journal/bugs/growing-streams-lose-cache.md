# Growing streams lost their cache, although the pool had room

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom.** After a move off a throttled worker, eight long streams paused for 20 to 42 s. Without any fault, 16 streams were preempted
while second copies held the memory.

**Cause.** The planner reserved 48 tokens for each stream, which is a few seconds in a small pool. A second copy stayed until 4% of the
cache were free, which is less than one block for each stream. The move back waited 12 s before it took second copies' memory.

**Fix.** The leader predicts the peak of the next 20 s. The reserve includes it, second copies leave room for it, and a plan without room
for it is invalid while no request waits for memory. The move to a larger plan evicts second copies at once.

**Cost.** In a small pool with tight memory, second copies are dropped up to 20 s earlier.

**Tests.** `tests/planner/test_growing_streams.py`.
