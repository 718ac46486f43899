# Two joins without space blocked each other

**Found by** an independent tester (a model) of full disks, before the deletion of redundant copies was released.

**Symptom.** Release 0.5.0 had filled three disks of 545 MB. After the upgrade one member recovered, and the other two took turns at joins that timed out.
The pool had no majority when the run ended after 90 s. It depends on which of the two starts its join first.

**Cause.** A join began with 150 MB free, although the database had 224 MB. The member whose copy had to stay did so first. During a join or after an error,
a member reports no copy, so the other one did not know that its own was redundant, kept it, and began such a join too.

**Fix.** A join begins only with 150 MB plus the size of the database, the same amount for which a redundant copy is deleted. Until then the member
stays stopped, and keeps reporting its copy.

**Cost.** A join needs up to 22 MB more than its files take.

**Test.** `test_member_without_space_for_the_database_starts_no_learner`.
