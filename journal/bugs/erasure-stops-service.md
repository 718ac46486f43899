# The erasure of deleted prompts cost a lease, or the space for a restart

**Found by** an independent tester (a model) of the store, as leads.

**Symptom.** A lone replicated coordinator with 729 MB in use lost its lease in a defragmentation of
3.3 s, which recurs every 25 minutes. On a small disk, the padding that makes etcd delete a log file left
less than the 150 MB that a restart needs.

**Cause.** Neither step checked its precondition: other voters that serve meanwhile, and free space.

**Fix.** Unless the other responding voters are a majority, the defragmentation waits until at most 200 MB are
in use. The first version counted dead voters too, as a second independent tester (a model) read in the code. The
padding is written only if a recovery could still copy the directory afterwards.

**Cost and limits.** Deleted prompts then stay in etcd's files for longer, and the log says so. A
database near its quota is still defragmented. Only the local disk is checked, although every member
logs the padding.

**A lead that was wrong.** Expiry does not stall above etcd's quota: etcd does not count the writes of a
nested transaction. `test_requests_expire_above_the_quota` passed without a change.

**Tests.** `test_erasure_leaves_the_space_that_a_restart_needs`,
`test_member_defers_a_long_defragmentation_while_another_is_down` and
`test_lone_member_defers_a_long_defragmentation`.
