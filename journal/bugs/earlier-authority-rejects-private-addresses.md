# An earlier `authority.pem` rejects private addresses once a coordinator has a public one

**Found by.** An independent tester (a model) of the HTTPS authority. Release 0.3.0 has it too. It is open.

**Symptom.** A coordinator restarted with a public address as an additional `--https-name`. With the earlier file, curl, Python, Node, Chromium and
Firefox then rejected its private address and 127.0.0.1. Its names still worked, and the current file verified everything.

**Cause.** A client that opens an address sends no server name, so one certificate holds all addresses. The client checks each of them against
the constraints of its copy, which lack the public network.

**Rejected.** Selecting the certificate by the connection's local address; it was not implemented. Behind NAT or a TCP proxy, connections to the
public address arrive at a private one, and the handshake does not say which address the client opened. Those clients would get a certificate that
no file verifies, while a copy of the current file repairs this bug. Cross-signing does not help, since an earlier root constrains every chain.

**Test.** The expected failure `test_earlier_copy_verifies_a_private_address_after_a_public_one_is_added` in tests/security/test_https_authority.py.
