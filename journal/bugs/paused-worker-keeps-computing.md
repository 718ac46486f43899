# A worker ignored its user's pause and limits (ME3)

**Found.** By a tester (a model), in two ways. With the only coordinator's disk full, a paused worker still computed all layers after 45 s. After SIGTERM with a long
`shutdown_timeout_s`, it ignored `pause` and `limit`.

**Cause.** A worker only reported that its pause had timed out, and relied on the leader to store a plan without it. And the drain after a signal used one last sample of the limits.

**Fix.** A worker starts no job once its pause has timed out, whatever its leader does, and continues when the pause ends. The drain keeps polling the limits.

**Tests.** `test_worker_stops_and_resumes_without_a_new_plan` and `test_drain_follows_a_later_pause_and_limit`. The tester's scripts pass.
