# After a failover, waiting admissions could overflow the ledger's connection

**Found by.** Two testers (models) of 0.5.0, by reading the code. One saw a request of 2.7 MB get a 503 after 20 s.

**Symptom.** A gateway resent all calls at once, and a connection closes above 128 MiB, so each reconnection would repeat that. A large record had the
timeout of a small one, although each part takes a commit.

**Cause.** The client had no flow control, and a constant timeout.

**Fix.** It sends at most 32 MiB of unanswered records, plus one call. Other calls pass them. The timeout grows by 0.5 s for each part. Unstored
grants are loaded in groups of 128.

**Test.** `tests/ledger/test_client.py`.
