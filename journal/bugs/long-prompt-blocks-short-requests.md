# A waiting long prompt held up short interactive requests

**Found by.** An independent tester (a model) of the core, in plain use.

**Symptom.** A prompt of 70% of the cache waited for a running stream. A short request then got no token in 45 s, in two cases: batch requests had the rest
of the cache and kept running; or 59% was free, but the running stream had reused its prefix.

**Cause.** Only the queue's head could displace batch requests, and only if that made room for it. And the test whether earlier sequences exclude the head,
which allows others to pass it, left out the prefixes that they pin.

**Fix.** A request that may pass the head displaces batch requests as the head would. Pinned prefixes count for their readers.

**Test.** `tests/scheduler/test_bypass.py`.
