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

**A running member** still returned a flipped value, since only a start read its database. Now:

- Each value has a CRC of its key and content (`store/etcd_value.py`). A read that fails it goes to
  the next member, and fails alone if none has an intact copy. This also covers a lone member and an
  existing cluster. Reading each value from two members was rejected: it covers neither a lone
  member nor a pool with one member down.
- Keys, tokens, usage and the layout of earlier releases are rewritten once, with a checksum. Their
  requests are not, because a request's revision is its age.
- Each coordinator compares the members' hashes (`coordinator/etcd/integrity.py`), and replaces its own
  member if that is outvoted or has a corrupt value. The JSON gateway has no path for that hash before
  etcd 3.5.10, so it uses the request that the members send each other.
- A record that fails its checksum has no vote. Otherwise a damaged leader and a member that had
  copied its snapshot would outvote the intact one.

**Limits.** etcd assigns a record's revision and lease, so no checksum of ours covers them. Damage to
these, or to a value of an earlier release that was not rewritten, is found only by the comparison,
which needs three members on one release of etcd, and runs every 5 s to 10 minutes, depending on the store's size. etcd's
tables of leases and members are not compared.

**Cost.** Each start reads the database once, and each rejoin twice. The code depends on bbolt's format.
A value grows by 9 bytes, and earlier releases cannot read it.

**Tests.** `test_damaged_database_is_replaced_in_a_recovery`,
`test_rejoin_does_not_copy_the_damaged_database_of_the_leader`,
`test_member_that_cannot_start_yields_to_an_equal_log`, `tests/store/test_etcd_files.py`,
`test_running_member_returns_no_damaged_value`, `tests/coordinator/test_etcd_integrity.py`.
