# One damaged value stopped all files or batches

**Found by.** A review of the code (by a model), and a tester's reading.

**Symptom.** One damaged record stopped the expiry of all files, and a damaged part or ticket blocked batches. An exception of the collector or the history ended the
coordinator. One in etcd's reader hung its callers, and one in its watcher ended the watches.

**Cause.** Damage counted as an outage. Those tasks had no supervisor, or a fatal one.

**Fix.** Lists skip a damaged value, and the collector rebuilds a ticket and deletes a record. Lines from a damaged part on fail with `input_damaged`. Optional tasks log
and restart, and a read passes any error to its callers.

**Cost.** The started lines and partial results of a batch whose own record is damaged stay in the store, since only that record names them.

**Test.** tests/batches/test_damage.py and `test_unexpected_errors_end_neither_a_read_nor_the_watcher`.
