# Client timeouts shortened a key's later answers

**Found.** An independent tester (a model) of the fixes to keys' limits. After 12 timeouts without streaming, an answer had 75 of 500 tokens, although the key had used 111 of 4,000.

**Cause.** The requests stayed reserved for a resume. Their clients had received no id, so they could neither resume nor release them.

**Fix.** A request that fails or is disconnected before its headers ends its reservation.

**Tests.** `test_request_whose_id_was_never_sent_reserves_nothing` in `tests/gateway/test_reservation_release.py`.
