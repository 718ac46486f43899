"""A worker drops a list of live sequences whose epoch it has not been sent."""

from unittest import mock

from layerpool.leader.assignments import AssignmentSender
from layerpool.leader.members import Liveness, Member
from layerpool.leader.sequence_state import SequenceStateSender
from layerpool.protocol.messages import Assignment, LiveSequences


def test_returning_member_gets_the_live_sequences_after_the_plan_that_it_missed():
    term, member = mock.MagicMock(), Member("desk", 1, None, mock.MagicMock(), 0.0)
    term.members.connected, term.scheduler.next_sequence_id = {"desk": member}, 5
    sender, assignments = SequenceStateSender(term), AssignmentSender(term, mock.Mock())

    def list_sent_types(epoch):
        term.epochs.live_plans = (mock.MagicMock(epoch=epoch, revocation_epoch=1),)
        term.port.send_to_worker.reset_mock()
        assignments.send_assignment(member, is_pinned=True)
        sender.send_updates(0.0)
        return [type(call.args[1]) for call in term.port.send_to_worker.call_args_list]

    assert list_sent_types(1) == [Assignment, LiveSequences]
    member.liveness, term.scheduler.next_sequence_id = Liveness.SUSPECT, 6
    assert Assignment not in list_sent_types(2)
    member.liveness = Liveness.RESPONSIVE
    assert list_sent_types(2) == [Assignment, LiveSequences]
    assert LiveSequences not in list_sent_types(2)
