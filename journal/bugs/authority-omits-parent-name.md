# A new authority.pem did not verify a name if its subdomain was a name too

**Found by.** An independent tester (a model) of the fix in [authority-for-parent-domain.md](authority-for-parent-domain.md).

**Symptom.** With `--https-name pool.example --https-name www.pool.example`, a client with the current `authority.pem` rejected
`pool.example`. With 0.3.0 it accepted both.

**Cause.** The name constraints of one certificate cannot permit exactly these two names.

**Fix.** Such a pool's file has one root for each parent name, after a main root for all other hosts. Earlier copies must stay valid, so
the same key still signs each server certificate. The server also sends that key's certificate by the name's root, and that root's by
the main one. A client stops at the first of the three that it trusts, so the earlier path length of 0 suffices. Every pool sends this
chain, because a copy with several roots must outlast the removal of the subdomain. Other pools' files keep their bytes.

**Failed attempt.** A file with one certificate for each name, and the same subject: OpenSSL tries only the first, in either order.

**Cost.** Two more certificates in each full handshake. In one run of 300 handshakes in memory, the CPU time of one rose from 2.9 to 3.3 ms
at the client, and from 2.4 to 2.5 ms at the server. A browser must import each root of such a file.

**Test.** `test_authority_permits_a_name_and_one_of_its_subdomains`, `test_root_of_a_parent_domain_permits_no_other_host` and
`test_copies_stay_valid_when_a_subdomain_is_added_or_removed` in tests/security/test_https_authority.py; Chromium and Firefox in
tests/dashboard/test_https.py.
