# A restore refuses a desktop that was revoked and enrolled again after the backup (open)

**Found by.** A new tester (a model) of [the witnessed revocations](../witnessed-revocations.md). 0.5.0 kept that desktop, because it forgot the revocation, which is worse.

**Cause.** The restored store takes over the revocation, but not the later token that ends it. That happens if the operator creates a token before the first worker
connects, as the procedure can ask, or if that worker was switched off between the revocation and the new token. The desktop must enroll once more.

**Failed attempt** (7d696ead). The lost tokens were appended after the store's own, and each revocation that could have followed them was extended over them.
Another tester showed that this also extends the backup's revocations over the restored coordinator's own token. A coordinator with a once revoked name then revoked
itself, and the pool stopped. That is worse than the bug, so the change is undone, and `test_token_of_the_restored_store_stays_valid_for_a_name_that_the_backup_has_revoked` guards it.

**What a fix needs.** A position in one list of tokens cannot describe two histories. A revocation should name the tokens that it covers, or its era.

**Expected failures.** `test_worker_that_enrolled_again_stays_if_a_token_is_created_first` and `test_worker_that_enrolled_again_stays_if_an_outdated_one_connects_first`.
