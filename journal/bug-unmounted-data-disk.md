# A coordinator's service created a new pool when its disk was not mounted

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** It served with a new authority, and the pool's API key got a 401.

**Cause.** An empty mount point looks like a first start, and the unit did not depend on the mount.

**Fix.** The systemd unit has `RequiresMountsFor=` with the data directory.

**Cost and limits.** Existing units must be generated again. It covers mounts that systemd knows,
not launchd, Windows or a manual start. It was not run under systemd.

**Test.** `test_service_waits_for_its_data_disk` in tests/coordinator/test_disk_failures.py.
