# A damaged value that the pool tolerates fails every backup

**Found by** an independent tester (a model) of the ledger's fixes, on real processes with an existing etcd of one member.

**Symptom.** After one flipped bit in a usage count, a request's state, a record or a chunk, the pool served, but `layerpool backup` exited with 1.
That lasts until the value is written or expires; the total of an idle key does neither. Each failure also logged a `RuntimeError`.
With a damaged record, `release` got a 410, and the stream's second choice kept 732 reserved tokens.

**Cause.** A backup verifies every value, and its format cannot mark one as damaged. The RPC server ended its cancelled read only after a
handler's success. `release` read the number of choices from the record.

**Fix.** The server ends that read in every case. `release` releases one choice after another, until the ledger knows none.

**Cost.** A release takes one commit for each choice, and one more read.

**Open.** The backup still fails. Omitting the value would silently turn damage into absence: a request would get 404, and a lost record of a revocation would go unnoticed.
The format needs a mark for damage, which a restore keeps. That was not built.

**Tests.** `test_backup_detects_damage_since_the_start`, `test_release_of_a_damaged_stream_ends_all_reservations`, and the expected failure
`test_pool_that_tolerates_a_damaged_value_has_a_backup`.
