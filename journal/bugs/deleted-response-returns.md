# A deleted response returned after a long suspension

**Found.** An independent tester (a model) of request histories. A coordinator was suspended for 100 minutes while it ran a response, which was deleted through another one. On its return it answered 200 with the instructions and the output, kept generating, and stored a checkpoint.

**Cause.** Lookups and writes check only the deletion's marker, which expires after 60 to 90 minutes.

**Fix.** A gateway reads the record of each response in its memory every ten minutes, by a clock that includes suspensions, and before a lookup if that is due. Without the record it forgets the response, and deletes it once more. That removes what it wrote since its return, and the new marker refuses its pending writes.

**Rejected.** Making each write depend on the record would read up to 8 MiB for each group of sent tokens.

**Cost.** One read for each running response in ten minutes. A response that merely expired during a suspension ends too. Its output tokens can be in the store again for about a second.

**Test.** `test_response_stays_deleted_after_a_suspension_that_outlasts_its_marker` in `tests/gateway/test_usage.py`.
