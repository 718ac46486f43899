# One damaged disk replaced two intact copies, or kept the pool down

**Found by** an independent tester (a model) of coordinator failover.

**Symptom.** After one flipped bit and a restart of all, an API key was gone on every coordinator.
With zeroed meta pages or too little space, the same member was selected forever.

**Cause.** The source was selected by its log alone. etcd's database has no checksums on its data.

**Fix.** `store/etcd_database.py` reads the database of a stopped member. Its recent records must
equal requests in its own log, and the members vote on each record. A damaged source, or one whose
data etcd rejects, stops being a candidate. One that fails for another reason only loses among equal
logs: if its log is the newest, it may hold the last copy of a write. A rejoining member compares
its previous database with the new one; on a difference it retries from another leader, and then
keeps both.

The first version assumed that the log covers everything after a commit that it contains. A late
retry of an earlier commit disproves that, and made an intact database count as corrupt. Each
revision is now checked only against its own request.

etcd's own hash was rejected: it needs a running member for each copy, and equal compactions.

**Limits.** A database that is damaged while its member runs is noticed only at a restart or rejoin.
Records are compared, but not etcd's tables of leases and members. If the only newest log is on a
full disk, the recovery waits for space or for `--lost-coordinator`. The expected failures are
`test_running_member_returns_no_damaged_value` and
`test_newest_log_on_a_full_disk_is_recovered_by_the_others`.

**Cost.** Each start reads the database once, and each rejoin twice. The code depends on bbolt's format.

**Tests.** `test_damaged_database_is_replaced_in_a_recovery`,
`test_rejoin_does_not_copy_the_damaged_database_of_the_leader`,
`test_member_that_cannot_start_yields_to_an_equal_log`, `tests/store/test_etcd_files.py`.
