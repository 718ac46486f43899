# Keys with a limit got their 503s one every 5 s

**Found.** Two independent testers (models), of failovers and of request histories, killed two of three coordinators. The last of 12 requests waited 60 s.

**Cause.** Locks that all keys shared were held across store calls, so each request waited for all earlier timeouts.

**Fix.** The locks are gone. `SharedCall` runs an operation once for all waiting callers, and its error also fails those that arrived meanwhile.

**Cost.** A request that arrives just as the store returns can share the last failure.

**Tests.** `test_refusals_share_one_store_timeout` in `tests/gateway/test_key_limits.py`.
