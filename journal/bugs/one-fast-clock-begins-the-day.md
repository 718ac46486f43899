# One fast clock of three began the next day

**Found by** an independent tester (a model) of the ledger's fixes, on real processes. 0.5.0 passes the same steps.

**Symptom.** At 18:00 UTC, the clock of the ledger's coordinator was 9 hours ahead, and its link dropped packets for 1.7 s. A key that had used
its 200 daily tokens got 200 more that evening, and none on the next day.

**Cause.** The median counts only reports of the last 1.5 s, so it was the local clock for a moment. The ledger's day [no longer goes back](../ledger-limits.md#the-day).

**Fix.** Once a median has included a peer, a coordinator without live peers continues that median on its boot clock.

**Cost.** The last coordinator of a pool that had several ignores a correction of its clock until it restarts.

**Open.** By the code, a coordinator that opens the ledger before two peers have reported to it still uses its own clock. Five runs that restarted all three coordinators, with the fast one then running the ledger, did not show that.

**Test.** `test_majority_of_coordinators_overrides_a_wrong_clock`.
