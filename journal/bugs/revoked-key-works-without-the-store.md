# A revoked key worked on a coordinator without the store

**Found by.** A tester (a model) of the operator's procedures (AC1). Another tester (a model) found the slow body.

**Symptom.** New requests got a 200 for as long as the link was cut, and streams continued. A revoked admin key read the join token, and created an admin key if the
link returned meanwhile. Without any fault, a body that followed its headers by 30 s did the same.

**Cause.** The cache of keys had no time limit, and only the middleware checked a key.

**Fix.** The cache [expires](../authority-audit.md) 2 s after the store has confirmed it. A generation takes tokens only while its key is known to be valid.
A key is checked again after a body, and an admin change commits on condition of its key's revision.

**Cost.** Without the store, the status and a resume from memory get a 503, and streams pause after 2 s instead of at the end of their grants. An admin change takes one more read.

**Test.** `tests/gateway/test_key_expiry.py`, `tests/simulation/test_lost_store.py` and `tests/promises/test_revocations.py`.
