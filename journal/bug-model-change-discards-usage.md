# A model change after a coordinator's crash leaves sent tokens uncounted (open)

**Found by.** An independent tester (a model) of the operator's tools saw two streams that lacked one token each. A developer
(a model) reproduced it: 47 of 50 tokens were counted, and all of them without the change.

**Cause.** A killed coordinator has saved its usage up to 0.25 s earlier. If it was also the leader, the next leader counts the rest
from the workers' log. A model change before that takeover deletes the plans, the workers discard the log, and no resume follows.

**Why it is open.** Two designs were rejected before any code was written. A last term of the previous model needs a lease,
which the model's fence forbids. Workers could hand their log to the next model's coordinators, but the log can be ahead of the
clients, and the store does not say which streams a crash ended. Every ordinary change would then charge unsent tokens.

**Test.** The expected failure `test_sent_tokens_count_after_a_crash_and_a_model_change`.
