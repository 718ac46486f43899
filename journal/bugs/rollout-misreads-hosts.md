# The rollout skipped a host, or left its worker stopped

**Found by** an independent tester (a model) of release 0.5.0, who ran the loop of docs/rollout.md with a mock `ssh`.

**Symptom.** Without a final newline in hosts.txt, the last host was skipped without a message. On a host without a switch, install.sh stopped the worker and then failed.
With mixed line ends, `floor-1` and `floor-1\r` were two switches.

**Cause.** `read` fails on an unterminated line and keeps a carriage return. The loop passed `--switch` without a value.

**Fix.** The loop removes carriage returns and blank lines, terminates the last line, and passes `--switch` only with a value. It costs nothing.

**Tests.** tests/desktop/test_rollout.py runs the page's loop. Its expected failure is a related bug that is open: `layerpool service` accepts a relative `--draft-model`.
