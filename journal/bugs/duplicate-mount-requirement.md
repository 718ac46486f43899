# A coordinator's unit had `RequiresMountsFor` twice

**Found by** an independent tester (a model) of the fixes for services.

**Cause and fix.** Two changes each added a field of `Service` for it. One is removed. There is no cost.

**Test.** `tests/desktop/test_service.py::test_coordinator_service_creates_no_pool_without_its_disk`.
