# A new authority.pem does not verify a name if its subdomain is a name too (open)

**Found by.** An independent tester (a model) of the fix in [bug-authority-for-parent-domain.md](bug-authority-for-parent-domain.md).

**Symptom.** With `--https-name pool.example --https-name www.pool.example`, a client with the current `authority.pem` rejects
`pool.example`. With 0.3.0 it accepted both. Addresses, the subdomain and earlier copies of the file work.

**Cause.** The name constraints of one certificate cannot permit exactly these two names. That fix stays, since the earlier
authority was valid for every website under the parent name.

**Failed attempt.** A file with one certificate for each name, and the same key: OpenSSL tries only the first, in either order.

**Not built.** A second key for the parent name. Earlier copies of the file, which must stay valid, would need a cross-certificate,
and their path length constraint is 0.

**Test.** `test_authority_permits_a_name_and_one_of_its_subdomains` in tests/security/test_https_authority.py, an expected failure.
