# A short request released a dead coordinator's uncounted tokens

**Found.** An independent tester (a model) of request histories. The only coordinator was killed during a stream and restarted. After a short request and a long one, keys had received 901 to 935 of their 900 tokens a day, without a resume.

**Cause.** A regression of [the release of resumed requests](frozen-coordinator-keeps-resumed-reservation.md), which skipped [the wait for the leaders' count](restart-exceeds-daily-limit.md). A restart's restored usage marks a request as resumed too. The short request's periodic cleanup then released it at once. A real resume had the same effect, and so did a client's release.

**Fix.** One rule in `_release_reservations`: no gateway leaves a reservation before the leaders have confirmed its count, whether it has exited or its request was resumed or has ended. A gateway that regains its lease needs a new confirmation.

**Cost.** The first admission that needs such tokens of a frozen coordinator waits about 1 s too.

**Test.** `test_periodic_cleanup_releases_no_uncounted_tokens` in `tests/gateway/test_reservation_release.py`.
