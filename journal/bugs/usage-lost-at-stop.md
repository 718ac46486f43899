# A stop or a crash lost up to 10 s of usage

**Found.** The upgrade check, and then an independent tester (a model) of request histories. The check had been weakened instead.

**Cause.** Usage was saved every 10 s, and the last save needs a majority, which coordinators that stop together do not have. A resume assumed that the tokens of a checkpoint were counted.

**First fix.** An answer's last token waits for its save, for at most 1 s. Unsaved totals go to a file in the data directory, which the next start saves. Restored tokens are counted too. All of these are idempotent, because a save adds only what exceeds the request's stored counts. A killed coordinator still lost the last 0.25 to 10 s of a stream that nobody resumed.

**Second fix.** A leader that loses a gateway hands that gateway's outputs to its own one, which counts them up to their first stop string. A new leader does the same with the outputs in the workers' sequence log. That log lagged by a tick, and the test then counted 45 of 52 received tokens. So a leader now sends the log's update before it gives tokens to the gateway in its own process.

**Third fix.** Another tester (a model) killed all coordinators at once, and 65 of 69 tokens were counted: for the other gateways, the log still lagged by a tick. The update now precedes the tokens of every gateway. The case `both` of `test_unfinished_stream_counts_after_the_loss_of_its_gateway` counted 41 of 53 without that. The cost below then applies to every pipeline.

**Fourth fix.** The log had [further gaps](sequence-log-loses-usage.md).

**Rejected.** Delaying etcd's stop does not help the last of three coordinators that stop in turn. A commit before each token would put the store into every token gap. A local write before each token does not help if the machine never returns. The saved tokens lag by 0.5 s, which is more than the log.

**Cost.** A read and a commit at the end of each answer, and up to four small file writes a second. In `benchmarks/token_overhead.py` with 400 streams, the worst case, the earlier log update costs the coordinator 5.5% (± 1.3, two rounds) and the workers' event loops 4 µs a token. Tokens that the leader generated for a gateway until it noticed the failure count although no client received them, as after a disconnection.

**Fifth fix.** For a coordinator that fails together with both workers that have the log, a token's count is [written ahead](power-loss-exceeds-daily-limit.md) to its disk.

**Tests.** `tests/gateway/test_usage_durability.py` and `test_usage.py`. `tests.promises.upgrade` stops all nodes at once, and refuses an excess. `tests/promises/accounting_checker.py` compares usage under random faults.

**Undelivered tokens.** A later tester (a model) cut a follower's power after 100 received tokens, and 216 and 330 were counted; after a kill, 102.
That is the cost above, and was left as it is: each token is generated and counted once, and a resume delivers it without a second count, as
`test_unfinished_stream_counts_after_the_loss_of_its_gateway` checks. The leader cannot know what a silent gateway has sent. Counting only acknowledged
tokens would lose sent ones again, unless each token waited for a round trip before it is sent. No promise is broken by it: usage and the daily limit count a request's output tokens, each once, and these stay within its reservation.
