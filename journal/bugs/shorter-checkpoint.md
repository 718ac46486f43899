# A shorter checkpoint replaced a longer one

**Found by.** An independent tester (a model) of the clients, as a suspicion from the code.

**Symptom.** Confirmed in a test: after checkpoints of 9 and 5 tokens the store had 5.

**Cause.** Checkpoints were unconditional writes, and several gateways serve one request.

**Fix.** `BatchWriter` reads the stored value, omits a shorter one, and commits on that revision.

**Cost.** One read for each checkpoint.

**Test.** `test_shorter_checkpoint_does_not_replace_a_longer_one` in `tests/gateway/test_sent_tokens.py`.
