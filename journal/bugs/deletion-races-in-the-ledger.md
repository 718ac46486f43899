# Two wrong answers around the deletion of a response

Found by an independent tester (a model), with faults aimed at the ledger's commits. No release had them.

| Symptom | Cause | Fix | Test in `tests/gateway/` |
| --- | --- | --- | --- |
| A poll returned fewer tokens than an earlier one, and a stream never ended. | The read waited for a commit that also stored a concurrent deletion, and returned that emptied state. | Only a deletion is answered with a deleted state; other calls get a 404. | `test_reads_during_deletion.py` |
| During a failover, deleting another key's response returned `deleted: true`, and deleted nothing. | A repeated deletion took every invisible request as deleted by its first attempt. | That holds only for an absent request, or one of the same key. | `test_repeated_deletion.py` |

An id that never existed still gets a 200 in that window, since a finished deletion leaves no record.
