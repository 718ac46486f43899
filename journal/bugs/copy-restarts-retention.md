# A copy into or out of etcd restarted the retention time

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** Suspected from the code: prompts could outlive 90 minutes after a move or a restore.

**Cause.** Expiry compares revisions, but a copy wrote its keys in alphabetical order.

**Fix.** Copies follow the order of writes, and each expiry mark begins a commit.

**Cost and limits.** Backups of earlier releases have already lost that order.

**Test.** `test_copies_keep_the_age_of_requests` in tests/coordinator/test_store_procedures.py.
