# A deleted response's tokens stayed or returned

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A backup had the whole output of 9 of 12 deleted responses. Tokens also stayed under
`requests/recent/` after a restart, and a GET that overlapped a DELETE returned `in_progress` for a cancelled
response.

**Cause.** The last checkpoint was written after the deletion. The deletion skipped the values that each
gateway process keeps for all its streams. A lookup checked for a deletion before its other reads.

**Fix.** Every commit with a response's tokens requires that its deletion marker is absent. A deletion, and
the expiry, rewrite the shared values without that request. A lookup reads the marker last.

**Cost.** Two prefix reads for each deletion, and one more read for the lookup of an uncached response.

**Test.** `tests/gateway/test_deletion_races.py`.
