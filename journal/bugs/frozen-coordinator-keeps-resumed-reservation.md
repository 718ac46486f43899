# A frozen coordinator blocked the key of a stream that had left it

**Found.** A tester of fixes (a model). A stream's coordinator was frozen. Its client resumed on another one and closed the stream. The key then got 429 `daily_tokens_reserved` until the run ended, 40 s after the freeze. Version 0.3.0 admitted it after 11 s.

**Cause.** Since a reservation [lists every gateway that runs its request](deletion-exceeds-daily-limit.md), a resume no longer removed the first one, and [a frozen process keeps its reservations](freeze-doubles-key-limits.md).

**Fix.** A reservation records a resume on a further gateway. A gateway then runs it only while it has a lease. The request still counts as interrupted, so the bound of three limits holds.

**Cost.** If the first connection is still open when that process continues, and other requests have received its tokens, it ends with the resumable `reservation_lost`.

**Test.** `test_frozen_gateway_keeps_no_reservation_of_a_resumed_stream` in `tests/gateway/test_reservation_release.py`.
