# A logout kept a worker paused, and offline cores misled its yielding (ME6)

**Found.** By a code review (a model), which compared the parsers with the sources of logind and psutil.

**Cause.** logind lists a session as `closing`, with its last `IdleHint`, while any of its processes runs, so `pause_while_in_use` saw a user indefinitely.
`psutil.cpu_times` omits offline cores, and the monitor took the list's index for the core's number.

**Fix.** Closing sessions are skipped, and the numbers come from `/proc/stat`.

**Tests.** A case of `test_idle_time_is_that_of_the_most_recently_used_session`, and `test_offline_cores_do_not_shift_the_numbers_of_the_others`. Neither was run on a real desktop.
