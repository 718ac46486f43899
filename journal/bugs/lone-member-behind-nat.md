# A lone replicated coordinator behind a NAT never served

**Found by.** An independent tester (a model) of the operator's tools. No release had it.

**Symptom.** It logged "only 0 of 1 coordinators answer".

**Cause.** The read that confirms a lone member's sync went to its advertised address, which a NAT without
hairpinning does not return.

**Fix.** A coordinator reads its own member at the local address.

**Test.** `test_lone_member_needs_no_route_to_its_advertised_address`.
