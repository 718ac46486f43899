# A revoked key's blocks outlasted a coordinator's failure

**Found by** an independent tester (a model) of the core, on real processes, and as a lead by a model that fixed the prefix cache.

**Symptoms.** Two keys of one cache group shared a system prompt, and the coordinator restarted. The private blocks of one key could be reused 30 s after its revocation.
Also, the blocks of a stream whose leader or gateway had failed stayed for 20 s, although its key was revoked.

**Causes.** The sequence log had no keys. A new leader gave a whole extent to the key of the first request that resumed with any part of it. A sequence
that waited for its client was not checked for a revocation.

**Fix.** The log has each sequence's key. An extent that only the previous leader knew belongs to its longest reader, which has continued all of it.
A detached sequence of a revoked key expires at once.

**Cost.** Each log entry is longer by a key's id.

**Tests.** `test_adopted_blocks_belong_to_the_key_that_reads_the_most_of_them` and `test_revocation_frees_the_blocks_that_wait_for_a_client_after_a_failure`
in tests/scheduler/test_prefix_reuse.py.
