# Invalid arguments gave tracebacks or a wrong cause

**Found by.** An independent tester (a model) of the manual.

**Symptom.** Tracebacks for `~unknown-user` or a NUL in a TOML path, and for invalid UTF-8 in `remove` and `--failure-domain`.
Invalid UTF-8 in a `token` command reported a stopped coordinator. `restore` of another file advised a restore. The dashboard's URL
failed as `--url`. `--advertise-host` accepted `HOST:PORT` and `0.0.0.0`. A used UDP port gave the cause "None".

**Cause.** The values were first used by code that expected valid ones.

**Fix.** Each is checked where it enters.

**Cost.** `--advertise-host 0.0.0.0` is refused, although a pool on one machine worked with it.

**Test.** `test_invalid_argument_gets_one_line` and `test_url_of_the_dashboard_names_the_pool` in
tests/coordinator/test_operator_mistakes.py. The UDP message was checked in one run of two coordinators, and has no test.
