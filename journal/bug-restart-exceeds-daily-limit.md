# A restart granted a dead coordinator's tokens again

**Found.** An independent tester (a model) of request histories. The only coordinator was killed during a stream and restarted. With a new request and no resume, the key got 914 to 947 of its 900 tokens a day.

**Cause.** The dead process's reservation was released at once, before [the leader had counted](bug-usage-lost-at-stop.md) its last sent tokens.

**Fix.** Before its first release for an exited process, a gateway waits up to 4 s for the leaders' takeovers, and then 1 s for their count. A leader now saves such an output at once.

**Cost.** After a coordinator's death, the first admission on each gateway that needs its reserved tokens takes 1 to 5 s longer.

**Remaining.** The wait is a timeout, not a confirmation. After a slower takeover or count, the key can still exceed its limit by the tokens that the dead process had not saved.

**Test.** `test_release_waits_for_the_tokens_that_an_exited_gateway_has_sent` in `tests/gateway/test_reservation_release.py`. Its case with a slow takeover is an expected failure.
