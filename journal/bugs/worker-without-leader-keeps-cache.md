# A worker without a leader kept its cache

**Found by** seed 2175 of the simulation, and on real processes by an independent tester (a model).

**Symptom.** In the seed, a thawed worker kept a prompt cache for over 5 s. With the only coordinator stopped, a worker
still had a finished request's blocks after 630 s.

**Causes.** Only a leader's messages freed cache. And the thawed worker took data that had arrived early in its freeze
as a sign of life, so it waited a whole further timeout on the connection of a coordinator that had lost power.

**Fix.** `CacheExpiry` frees prompt caches and unread blocks after about 30 s without a leader, and everything within
10 minutes. If the leader is still connected, the worker closes the connection, which forces a fence for an owner. After
a freeze, a connection ignores the buffered data as a sign of life, and has half of its timeout left.

**Failed attempt.** Only shortening the timeout after a freeze: the buffered data restarted it.

**Cost and limits.** An idle leader sends `LiveSequences` every 10 s. After an outage of over 30 s, prompts in progress are
computed again. Unused blocks expire after 545 s instead of 600, which leaves time for the worker's timeout.

**Tests.** `tests/simulation/test_cache_expiry.py`, and seed 2175 among the regression seeds.
