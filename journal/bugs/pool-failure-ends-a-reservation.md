# A stall or a worker's crash ended a stream's reservation

**Found by.** A tester (a model) of release 0.5.0, on real processes (US5).

**Symptom.** After `stream_stalled` with eight choices, or `generation_failed` for a lack of memory, another request took the key's tokens, and the
resume was refused.

**Cause.** A shortage was reported as the client's close. So were the other choices of a stream whose connection one choice's error had ended.

**Fix.** An error records whether a resume can avoid it: a stall, or a lack of memory or of store space. If one choice has such an error, all are
interrupted. A schema violation would repeat, so it still ends the reservation.

**Test.** `test_choices_keep_their_reservations_unless_a_resume_would_fail_again` in `tests/gateway/test_reservation_release.py`.
