# A stopped coordinator kept its concurrency slots

**Found.** An independent tester (a model) of the clients. After SIGTERM, the proxy repeated a request, and it got 429s for about 9 s, although its key had no other one.

**Cause.** A stopping gateway published its usage and its queue's counts, but not its emptied list of requests.

**Fix.** It publishes that list too.

**Tests.** `test_stop_frees_the_concurrency_slots` in `tests/gateway/test_reservation_release.py`.
