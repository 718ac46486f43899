from layerpool.leader.members import MemberTable


def test_stall_of_an_earlier_fault_does_not_count_against_a_healthy_sender():
    members = MemberTable(failure_timeout_s=0.7)
    assert members.quarantine_suspect(100.0, ["sender", "first"]) == "first"
    assert members.quarantine_suspect(125.0, ["sender", "second"]) == "second"


def test_sender_of_two_stalled_hops_is_excluded_also_after_its_return():
    members = MemberTable(failure_timeout_s=0.7)
    assert members.quarantine_suspect(100.0, ["sender", "first"]) == "first"
    assert members.quarantine_suspect(103.0, ["sender", "second"]) == "sender"
    assert not members.has_brief_quarantine(103.5)
    assert members.quarantine_suspect(125.0, ["sender", "third"]) == "sender"
