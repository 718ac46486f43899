# Two documented procedures left the pool outdated (OP2)

**Found by.** An independent tester (a model) of the operator's procedures.

**Symptom.** 503 "outdated" after the upgrade that follows a return to 0.4.0 by its backup, and after the remedy for a damaged WAL.

**Cause.** Every conversion began in era 0, so the second one lacked the generations of the first. The remedy omitted `confirm --replace`.

**Fix.** A conversion's era counts the restores that 0.4.0 has recorded in the policy, so a restored store follows its original, and an image from before the upgrade does not.
These eras are negative: 0.5.0 used 0 whatever that count, and an image must not follow such a pool. So a pool that 0.5.0 converted first still needs `confirm --replace` after such a return.
The message and the manual now name that command for the WAL. It cannot be implied, because a store without `store.sqlite-revision` may also be an old copy.

**Cost.** A restore by 0.4.0 that was meant as a trial, and is upgraded within the workers' reach, replaces the pool, as `restore --replace` does.

**Test.** `test_restore_by_an_earlier_release_replaces_the_first_conversion`, and `test_remedy_for_a_lost_wal_is_complete`.
