# Outputs filled the disk, and nothing could be deleted (SP2)

**Found by.** Two testers (models), on real processes.

**Symptom.** 64 background responses filled a disk of 60 MB. All deletions got 503, and the coordinator could not restart.

**Cause.** Only a request's record reserved space. A deletion needed as much WAL as it freed, and a start needed space for its certificates.

**Fix.** Each grant reserves its tokens within its key's share. A start drains the WAL, and a deletion on a full disk overwrites nothing
([store-space.md](../store-space.md)). A backup's snapshot checks the free space first.

**Cost.** One key gets a quarter of the quota. Background responses wait there, and streams end with an error at three eighths.

**Test.** tests/batches/test_space.py, tests/coordinator/test_store_space.py and tests/store/test_wal_drain.py.
