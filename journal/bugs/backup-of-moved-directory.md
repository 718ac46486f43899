# `backup` of a moved directory saved another store

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** After a restore, a backup of the directory that was moved away held the restored pool.

**Cause.** Local commands accepted any coordinator of the pool at the stored port.

**Fix.** Every local command first compares the device and inode of its directory with the
coordinator's.

**Cost and limits.** One more TLS connection for each command.

**Test.** `test_commands_on_a_moved_directory_do_not_reach_its_successor` in
tests/coordinator/test_store_procedures.py.
