# A stored request kept a cache group that its key had left

**Found by.** A lead of a tester (a model) of the operator's tools.

**Symptom.** A resume, or a queued background response, read and wrote the prefixes of the former group.

**Cause.** The record has the group of its admission.

**Fix.** Each computation starts with the key's current group.

**Cost.** The first resume after a change of the group computes its cache again.

**Test.** `test_resume_does_not_use_a_removed_cache_group` in `tests/gateway/test_key_expiry.py`.
