# etcd's files kept deleted prompts

**Found by.** A review (by a model) of docs/security.md, which stated it.

**Symptom.** In an idle pool, a deleted prompt stayed in the database and the WAL without a time
limit.

**Cause.** etcd reuses free pages and replaces WAL files only as writes arrive.

**Fix.** Every 25 minutes each member is compacted and defragmented, one at a time, after it has
handed over the leadership. If a WAL file of the previous round remains, entries that change nothing
fill the WAL until etcd deletes it.

**Cost and limits.** An idle member writes about 128 MB in each round. A defragmentation took 5 ms
for each MB in use. The slowest of 1,100 requests took 0.6 s with three coordinators and 200 MB, and
2.1 s with one and 400 MB; none failed. With one coordinator and over about 500 MB, the pause would
outlast the lease. An existing cluster is its operator's to maintain.

**Test.** `test_deleted_value_leaves_the_files_of_an_idle_member` in
tests/coordinator/test_etcd_maintenance.py.

**Attempts.** The first version sent each filler entry once, and timed out when another member
handed over the leadership.
