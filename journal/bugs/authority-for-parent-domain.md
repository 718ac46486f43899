# The pool's authority was valid for a whole top-level domain

**Found by.** An independent tester (a model) of the manual.

**Symptom.** With the names `ai` and `chat.office.ai`, OpenSSL accepted the authority for `www.unrelated.ai`.

**Cause.** A permitted name includes its subdomains. Their exclusion was omitted if one of them was a name of the pool too.

**Fix.** X.509 constraints cannot permit exactly a name and one subdomain, so the parent name is not permitted, and the coordinator
logs that. Restricting this to names of one label was rejected: `office.example` would still permit `www.office.example`.

**Cost.** A new copy of `authority.pem` did not verify the parent name, until [a later fix](authority-omits-parent-name.md). Earlier copies stay too wide until replaced.

**Test.** `test_host_name_that_is_a_top_level_domain_permits_no_website` in tests/security/test_https_authority.py.
