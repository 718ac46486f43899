# Usage counted twice after a long suspension

**Found.** A lead from reading the code, which a test confirmed.

**Cause.** A request's stored counts expire with it. If it finished elsewhere and expired while its first coordinator was suspended, that one found no counts, and added all of its own again. Its cache of idle requests also outlived the suspension.

**Fix.** If the counts of a request that is older than 10 s are missing, the gateway checks its record. Without one, only later tokens count. The idle cache uses a clock that includes suspensions.

**Tests.** `test_request_that_expires_during_a_suspension_counts_once` and `test_request_leaves_the_memory_during_a_suspension` in `tests/gateway/test_usage.py`.
