# A coordinator with a hanging disk missed revocations and a model change

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** It kept its lease. A revoked worker went on computing its requests, and `change-model` left
it on the old model while the other coordinators waited for it.

**Cause.** Each read of the policy waited for the write of `policy.json`, so the first change was the last
one that it saw.

**Fix.** One task writes the file until it is current. Readers wait for that write for at most 1 s.

**Cost.** On a disk that needs longer, a command can return before the local copy is durable. The store has the change.

**Test.** `test_hanging_disk_does_not_stop_the_refresh_of_the_policy`.
