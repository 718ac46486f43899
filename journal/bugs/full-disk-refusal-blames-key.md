# A full disk caused a 429 with a false cause

**Found.** An independent tester (a model) of request histories. A key's only stream had ended on a full disk, yet new requests got `daily_tokens_reserved` instead of a 503 `store_unavailable`.

**Cause.** The stream's end could not be saved, and a refusal was decided from the stored reservation without a write.

**Fix.** While a gateway has an unsaved stop of the key, a refusal commits the unchanged reservations, which fails as an admission would.

**Rejected.** A 503 for each unsaved stop would also hit a healthy pool whose request has just ended.

**Test.** `test_unsaved_end_of_a_request_causes_no_429` in `tests/gateway/test_reservation_release.py`.
