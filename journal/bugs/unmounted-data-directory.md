# A service created a new pool while its disk was not mounted

Found by an independent tester (a model) of the operator's tools.

**How it showed.** The coordinator served with a new authority, and the pool's API key got a 401.

**Cause.** A missing data directory looks like a first start.

**Fix.** `layerpool service coordinator` adds `RequiresMountsFor=` to a systemd unit, and `--require-pool` to any
definition if the pool exists. Refusing every missing parent directory was rejected, since first starts need those. A
definition that was printed earlier must be printed again.

**Tests.** `test_coordinator_service_creates_no_pool_without_its_disk` in `tests/desktop/test_service.py`.
