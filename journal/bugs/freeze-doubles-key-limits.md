# A coordinator's freeze, or a new limit, let a key pass its limits

**Found.** An independent tester (a model) of request histories froze a coordinator for 16 s: 4 of 2 streams ran, and a key used 2,000 of 1,000 tokens. A limit that was set during a request gave 1,776 of 1,000.

**Cause.** Slots and reservations expired with a lease while their requests lived on. Only requests that began under a limit were reserved.

**Fix.** Reservations have no lease. They stop counting as running only once the lease has expired and the process's address accepts no connection or belongs to a new process. A gateway whose lease has expired makes its excess requests wait for a slot. Each refresh of the keys reserves the running requests of newly limited keys.

**Rejected.** Checking the tokens again after the freeze would have to cut an admitted answer.

**Cost.** The first version kept the reservations [after a power loss](power-loss-keeps-reservation.md). After a freeze, the excess streams run until the gateway has read the others' slots.

**Tests.** `test_reservation_outlasts_the_lease_unless_the_process_has_exited` and `test_new_limit_counts_a_running_request` in `tests/gateway/test_token_budget.py`; `test_request_whose_slot_was_taken_during_a_partition_waits` in `test_key_limits.py`.
