# Concurrent deletions overloaded etcd

**Found by.** An independent tester (a model) of recent fixes, on real processes.

**Symptom.** 380 deletions of running responses took 43 s, and 140 of them and a new request got a 503. 0.3.0
took 1.5 s.

**Cause.** The removal of a deleted response's recent tokens rewrites values that hundreds of requests share.
Each deletion did so alone, and started again after each conflict.

**Fix.** The deletions on one gateway share one pass, and a conflict repeats only its value. The same load
takes 1.8 s.

**Test.** `test_concurrent_deletions_share_their_store_calls` in `tests/gateway/test_background_responses.py`.
