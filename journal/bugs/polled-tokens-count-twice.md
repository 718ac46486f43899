# Polled tokens counted twice against the daily limit

**Found.** An independent tester (a model) of the clients polled a background response through nginx. The next answer was cut, or refused with "used 1206 of its 1000".

**Cause.** Reads and reservations added each gateway's unsaved tokens, which only the next save deduplicated.

**Fix.** Reads use the store alone. Reservations are stored by request, and the commit that saves a request's tokens subtracts them from its reservation.

**Cost.** A list of keys first saves the local counts.

**Tests.** `test_response_that_all_gateways_serve_counts_once` in `tests/gateway/test_token_budget.py`.
