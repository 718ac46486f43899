# The metrics missed the tokens of a cut-off coordinator

**Found.** An independent tester (a model) of the fixes to usage. After partitions and cut links, `generation_tokens_total` summed to 22,175 over the coordinators, and the keys' usage to 23,056. A second run of that seed gave 22,307 and 23,125.

**Cause.** A gateway's metrics left out the tokens that the leader had already sent to another gateway. Over a cut link those never arrived, so no gateway counted them. `request_success_total` missed a request that finished in that time.

**Fix.** The leader cannot know what arrived, but each commit of usage knows what it has added. Both counters now advance with those commits, and a scrape saves first. The same seed then passed the comparison.

**Cost.** The two counters wait while the store refuses writes, and a scrape then takes up to 1 s longer. With over 500 requests on a coordinator, the token counter lags by up to 10 s.

**Remaining.** A commit whose reply is lost is missing from the counters. The histograms still omit tokens that were sent to a cut-off gateway.

**Test.** `test_metrics_count_the_tokens_that_a_cut_off_gateway_never_received` in `tests/gateway/test_several_gateways.py`.
