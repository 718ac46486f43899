# No admin key could be created after the first coordinator lost its disk

**Found by.** Two independent testers (models), of the operator's tools and of coordinator failures.

**Symptom.** Deleting access.json and restarting gave no key on any coordinator.

**Cause.** Only the pool's creator made keys, and a join clears that flag.

**Fix.** Any coordinator creates them when access.json is missing, except at the start in which it
joins.

**Cost and limits.** A kill at the very end of a join creates two extra keys.

**Test.** `test_joined_coordinator_replaces_a_lost_admin_key` in
tests/coordinator/test_access_files.py.
