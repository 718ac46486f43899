# A resume ended with `reservation_lost`

**Found.** An independent tester (a model) of the fixes to keys' limits. A coordinator was cut off for 16 s, and the client resumed on it while the first connection was still open. Both streams got the error.

**Cause.** The resume joined the running computation, which still counted as uninterrupted, so the [check of released reservations](power-loss-keeps-reservation.md) failed it.

**Fix.** Each lookup of a request marks it as resumed. That includes a poll of a background response, which would continue it after the error anyway.

**Incomplete first fix.** Another tester (a model) polled only after the check, and got the status `failed`, because a background response stored each 503 as its failure. This error now ends only its open streams, and the poll continues the response.

**Tests.** `test_poll_continues_a_response_that_has_lost_its_reservation`, and the case `second reader` of `test_gateway_that_seemed_to_be_dead_keeps_the_limit` in `tests/gateway/test_reservation_release.py`.
