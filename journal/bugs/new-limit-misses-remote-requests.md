# A new limit missed the requests on other coordinators

**Found.** An independent tester (a model) of the fixes to keys' limits. In six of six attempts, a request directly after `key update` passed the new limit.

**Cause.** A gateway stores a key's running requests only once its refresh, every 2 s, shows the limit.

**Fix.** With several gateways, an update that adds a limit returns after 3 s. A refresh publishes concurrency slots at once.

**Remaining.** A gateway that is suspended or cut off during the update reports its requests when it returns.

**Tests.** `test_new_limit_counts_a_request_on_another_gateway` in `tests/gateway/test_reservation_release.py`.
