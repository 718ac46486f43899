# A reservation that no client could use locked its key out

**Found by.** Testers (models), on real processes and in a browser (US4). The restore was found during the fixes.

**Symptom.** A key with nearly all of its tokens left got `daily_tokens_reserved` for an hour: after `release` had returned 404 for a response, after
an upgrade from 0.4.0, after a restore, and after the dashboard's chat was stopped during an outage or had stalled.

**Cause.** Each path kept an interrupted stream's reservation without a client that would resume or release it. The migration took each entry of 0.4.0
for one, although that release let new requests use those tokens. The dashboard and `layerpool chat` sent their release once.

**Fix.** `release` accepts a response. The migration closes all streams. A restore marks the head, and the first ledger releases all streams; the mark
stays until those writes are stored, and so does the old model's id after a model change. The dashboard keeps unconfirmed releases in local storage,
and `chat` in the user's state directory; both repeat them before the next message. The dashboard also resumes a stalled answer.

**Cost.** A stream that resumes after an upgrade or a restore continues only while its key has tokens. A third-party client that never releases still
holds its reservation until the expiry, since nothing tells it from one that will resume.

**Test.** `test_release_accepts_the_stream_of_a_response` and `test_restored_store_reserves_nothing_for_its_streams` in
`tests/gateway/test_reservation_release.py`; `test_answer_that_is_abandoned_in_an_outage_locks_no_key_out` in `tests/dashboard/test_chat.py`
(Chromium); `test_next_chat_repeats_a_release_that_has_failed` in `tests/gateway/test_commands.py`.
