# A model change after a coordinator's crash left sent tokens uncounted

**Found by.** An independent tester (a model) of the operator's tools saw two streams that lacked one token each. A developer
(a model) reproduced it: 47 of 50 tokens were counted, and all of them without the change.

**Cause.** A killed coordinator has saved its usage up to 0.25 s earlier. If it was also the leader, the next leader counts the rest
from the workers' log. A model change before that takeover deletes the plans, the workers discard the log, and no resume follows.

**Fix.** A token's count is [on its coordinator's disk](power-loss-exceeds-daily-limit.md) before it is sent. The next start
counts it under any model.

**Remaining.** If that coordinator does not return before the request expires, no copy is left.

**Rejected.** Two designs were rejected before any code was written. A last term of the previous model needs a lease,
which the model's fence forbids. Workers could hand their log to the next model's coordinators, but the log can be ahead of the
clients, and the store does not say which streams a crash ended. Every ordinary change would then charge unsent tokens.

**Tests.** `test_sent_tokens_count_after_a_crash_and_a_model_change` on real processes, and
`test_sent_tokens_count_after_a_crash_under_another_model`, which forces the order.
