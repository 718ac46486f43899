# A revoked host name blocked other desktops with that host name

**Found by.** An independent tester (a model) of the manual.

**Symptom.** The second desktop was refused with "node NAME is revoked".

**Cause.** That check preceded the selection of a free name.

**Fix.** It applies only to a name that the node insists on. The selection skips revoked names, and an enrolled worker keeps its name.

**Cost.** A revoked desktop that deletes its credentials enrolls as `NAME-2` while its token is valid, as it could with `--name`.

**Test.** `test_revoked_host_name_does_not_block_another_desktop` in tests/security/test_enrollment.py.
