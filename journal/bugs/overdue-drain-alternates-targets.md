# An overdue drain alternated between two targets, and did not end (Q11)

**Found by** seed 802557 of the planner's liveness test.

**Symptom.** The drain had not ended after 643 s.

**Cause.** The target waited for memory, so admission stopped. As the cache shrank, another target became valid, whose transfers had their memory. Admission resumed, the cache outgrew that target within 2 s, and the first one returned.

**Fix.** While a drain is overdue, new requests get no more cache than its target has room for.

**Failed attempt.** A larger margin for the incumbent changed nothing, since the incumbent had become invalid.

**Cost.** Requests can wait earlier during an overdue drain.

**Test.** `test_recoveries_and_drains_end[802557]`.
