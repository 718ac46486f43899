# A restore refused a desktop that was revoked and enrolled again after the backup

**Found by.** A new tester (a model) of [the witnessed revocations](../witnessed-revocations.md). 0.5.0 kept that desktop, because it forgot the revocation.

**Cause.** The restored store took over the revocation, but not the later token that ends it, in two cases.

**Fixed.** The operator creates a token before the first worker connects, as the procedure asks. The lost tokens are now appended after it.
Test: `test_only_a_later_token_validates_a_revoked_name`.

**Open.** The first worker to connect was switched off between the revocation and the new token. Its revocation is then stored like one that the operator has made since the
restore, which a lost token must not end. A fix needs a stored mark for that difference. The desktop must enroll once more. The old bug, a revoked desktop that returns, is worse.
Expected failure: `test_worker_that_enrolled_again_stays_if_an_outdated_one_connects_first`.
