# Request metrics did not sum over coordinators

**Found by.** An independent tester (a model) that checked a record of requests.

**Symptom.** 897 tokens and 3 successes for one polled response of 300 tokens, and no rejection for five 429s.

**Cause.** Each gateway counted what it received. The keys' limits were checked outside the block that counts
rejections.

**Fix.** The leader marks the tokens that another gateway has received, and only unmarked ones count. A
cancellation or a background failure counts where it is stored. All 429s and 503s of an admission count.

**Limit.** Any other error counts on each gateway on which it ends a computation.

**Test.** `tests/gateway/test_several_gateways.py`.
