# One key's requests caused a 429 for another key

**Found.** Seed 801 of the promise check: a key with one waiting request got `pool_overloaded` during another key's burst of 120.

**Cause.** `Router.check_queue` limits each key's part of the total to half of the queue, but two kinds of request escaped that limit.

- Unsaved requests were added after it. In that run, the burst's requests waited at the refusing coordinator for up to 6 s for their slots,
  while the leader reported those that other coordinators had admitted. The key then counted for up to the whole queue.
- The leader's total included prefills and replays, and its counts by key did not. A crash thus let one key's replaying streams fill the queue.

**Fix.** Unsaved requests join their key's count before the limit applies. The scheduler counts the total and the keys in the same pass.

**Limit of the trace.** The history has the clients' side only. It shows both preconditions of the first cause, but not the router's counts.

**Cost.** Replaying streams now count for their own key's half too, as they did for the total.

**Tests.** `test_unsaved_requests_beyond_the_half_of_a_key_displace_no_other_key` in `tests/gateway/test_queue_limits.py`, and `tests/simulation/test_queue_shares.py`.
