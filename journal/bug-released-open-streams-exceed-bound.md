# Released streams that stayed open passed the bound on resumes

**Found.** An independent tester (a model) of request histories. A client kept a stream open on one coordinator, read it briefly on another, released it, and repeated that. It received 2,730 tokens of 400 a day.

**Cause.** A reservation names one gateway. The second one took it over and then marked it as interrupted, so the release removed it while the first one still streamed.

**Fix.** A reservation records that two gateways have run it at once. A release does not remove such a one, so it counts for [the bound](bug-resumes-exceed-daily-limit.md) until its request completes or expires.

**Cost.** That also applies to a stream that was resumed while its dead coordinator still seemed to run it.

**Test.** `test_released_stream_counts_while_another_gateway_still_serves_it` in `tests/gateway/test_reservation_release.py`.
