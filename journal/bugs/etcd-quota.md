# Valid requests took etcd past its quota

**Found by.** An independent tester (a model) of coordinator failures.

**Symptom.** After the next restart no lease was granted, even though the requests had been deleted.

**Cause.** Nothing bounded the store, defragmented it or cleared the alarm. etcd does not count puts
in nested transactions against its quota, but it does count leases.

**Fix.** Both stores refuse new requests at half of their quota, and large ones at three eighths.
Above three quarters, a managed member is compacted and defragmented, and the alarm is cleared. A
lapsed lease logs its cause.

**Cost and limits.** One key can still use all space for large requests until they expire. Tested
with quotas of 20 and 200 MB, not 8 GiB.

**Test.** `test_large_requests_cannot_fill_the_store` and `test_store_recovers_from_above_its_quota`
in tests/coordinator/test_etcd_maintenance.py.
