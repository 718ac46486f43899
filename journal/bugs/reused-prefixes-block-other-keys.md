# Reused prefixes counted for no key

**Found by** an independent tester (a model) of the workers' data path.

**Symptom.** Ten streams of one key, each with a reused document, filled the cache. Another key waited 50 s.

**Cause.** A key's share counted only its sequences' own extents, not the finished extents that they pin.

**Fix.** Each pinned extent is divided among its readers' keys. A displacement counts what the last reader's release unpins.

**Cost.** Such streams can now be preempted for another key, as other streams of a dominant key are.

**Test.** `tests/scheduler/test_key_shares.py::test_reused_prefixes_count_for_the_key_of_their_readers`.
