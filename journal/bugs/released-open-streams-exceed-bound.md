# Released streams that stayed open passed the bound on resumes

**Found.** An independent tester (a model) of request histories. A client kept a stream open on one coordinator, read it briefly on another, released it, and repeated that. It received 2,730 tokens of 400 a day.

**Cause.** A reservation names one gateway. The second one took it over and then marked it as interrupted, so the release removed it while the first one still streamed.

**First fix.** A flag kept the reservation of a request that two gateways had run at once, until it completed or expired. New requests could still use its tokens while it ran, and a release freed nothing after a resume.

**Fix.** A reservation [lists every gateway that runs its request](deletion-exceeds-daily-limit.md), and a release applies once all have stopped.

**Test.** `test_released_stream_counts_while_another_gateway_still_serves_it` in `tests/gateway/test_reservation_release.py`.
