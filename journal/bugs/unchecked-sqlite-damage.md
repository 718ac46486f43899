# Two kinds of damage escaped the SQLite store's checks

**Found by.** An independent tester (a model) of the store, which restored 10,968 backups with one
flipped bit each.

**Symptom.** A changed revision counter was accepted. A bit in the schema's text gave a traceback.

**Cause.** The counter has no checksum. SQLite's error message quotes the schema, which Python then
cannot decode.

**Fix.** A counter below an entry's revision, and an undecodable message, are reported as corruption.

**Cost and limits.** A raised counter is still accepted; it only skips revisions.

**Test.** tests/store/test_sqlite_damage.py.
