# Streams lost their cache while layers moved off a slow desktop

**Found by:** a model that measured the slowdown promise in pools with little memory.

**Symptom.** After a render in a pool of ten desktops with long prompts, streams paused for 23 to 41 s: in one of three real
runs, and in the simulated seeds 9 and 12.

**Cause.** The first guess was that the streams outgrew the capacity. The logs refute it: they were preempted at 72,416 of
76,957 entries, and at 96,032 of 101,725. The moves' holdings had lowered the capacity, so a waiting request lacked memory, and
the busiest API key now held over 45% of that capacity. The rule against keys that fill the cache then displaced its streams,
although the pool's memory holds over 200,000 entries.

**Fix.** If the request fits into the best plan's capacity, and the dominant keys hold under 75% of the present one, it
goes first in the queue, but displaces nothing until 20 s have passed without an admission.

**Cost.** Such a request's first token can come up to 20 s later.

**A later preemption in seed 9 is no bug.** One remained, 78 s after the slowdown. Its client had cancelled that request a second before, and the leader still
kept its 416 entries for a reconnection. A request of another key needed 3,280, and took them. The moves had lowered the capacity to 87,944 of 223,795 entries,
but no running stream lost its cache. `preemption_count` includes such sequences.

**Tests.** `tests/scheduler/test_displacement.py`. The longest pauses of seeds 9 and 12 fell from 23.7 and 25.0 s to 2.9 and 2.0 s.
