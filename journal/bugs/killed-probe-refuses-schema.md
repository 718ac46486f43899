# One killed probe made a valid schema a lasting 400

Found by an independent tester (a model) of checkpoints and schemas.

**How it showed.** After a SIGKILL to the child that times a compilation, each request with that schema was refused as
too slow.

**Cause.** Any nonzero exit was cached as a timeout. The wait for the child had no limit.

**Fix.** Only the probe's own exit codes and its CPU timer's signal are verdicts. After any other end, or 15 s, the
probe runs once more. Then the request gets a 503, which is not cached.

**Cost.** None without a fault.

**Tests.** `test_killed_probe_is_repeated` and `test_lost_probe_is_not_cached` in
`tests/models/schemas/test_child_processes.py`.
