# A worker's hanging disk stopped its streams

Found by an independent tester (a model) of the operator's tools.

**How it showed.** While writes to a worker's disk hung, a coordinator joined, and a stream paused until the disk
returned.

**Cause.** The event loop wrote the address file. It also wrote the peer list and the log, and read the overrides.

**Fix.** Threads do all four. While the disk hangs, the previous overrides apply, and log records beyond 10,000 are
dropped.

**Tests.** The three `test_hanging_*` tests in `tests/desktop/test_disk_faults.py`.
