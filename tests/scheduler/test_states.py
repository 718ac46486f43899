"""The named states of a sequence, and the order of the waiting ones."""

import itertools
import random

import pytest

from layerpool.scheduler.priority import Priority, ServiceClass
from layerpool.scheduler.states import ReaderState, SequenceState, SequenceStateError
from tests.scheduler.pipeline import Pipeline, start_streams
from tests.scheduler.random_load import RandomLoad
from tests.scheduler.test_prompt_route import TwoRoutes


def list_states(pipeline, sequence):
    """Return each state that `sequence` has between two steps, until it ends."""
    states = [sequence.state]

    def has_ended():
        pipeline.scheduler.validate_state()
        if sequence.state is not states[-1]:
            states.append(sequence.state)
        return sequence.state is SequenceState.ENDED

    pipeline.run_until(has_ended)
    return [state.value for state in states]


def test_long_prompt_passes_the_prompt_route_and_then_the_decode_route():
    pipeline = TwoRoutes()
    sequence = pipeline.submit_request("long", prompt_length=2000)
    assert list_states(pipeline, sequence) == ["waiting", "prompt route", "decode route", "ended"]


def test_prompt_on_a_revoked_route_continues_under_a_new_id():
    pipeline = TwoRoutes()
    sequence = pipeline.submit_request("long", prompt_length=6000)
    pipeline.run_until(lambda: sequence.committed_length)
    previous_id = sequence.sequence_id
    pipeline.scheduler.revoke_prompt_route(pipeline.now_s)
    pipeline.scheduler.start_epoch(0, 0, has_prompt_route=False)
    assert list_states(pipeline, sequence)[0] == "interrupted"
    assert sequence.sequence_id > previous_id


def test_detached_sequence_keeps_its_state_until_it_expires():
    pipeline = Pipeline()
    (sequence,) = start_streams(pipeline, 1, max_tokens=100)
    pipeline.scheduler.detach_request(pipeline.now_s, sequence.request_id)
    assert (sequence.state, sequence.reader) == (SequenceState.DECODE_ROUTE, ReaderState.DETACHED)
    pipeline.scheduler.expire_sequences(sequence.expiry_s, is_capacity_settled=True)
    assert sequence.state is SequenceState.ENDED


def test_forbidden_transition_names_both_states():
    sequence = Pipeline().submit_request("a")
    with pytest.raises(SequenceStateError, match="from state 'waiting' to 'interrupted'"):
        sequence.enter_state(SequenceState.INTERRUPTED)


@pytest.mark.parametrize(
    ("field_name", "value", "message"),
    [
        ("state", SequenceState.WAITING, "has sequence_id 1"),
        ("state", SequenceState.PROMPT_ROUTE, "a queue of another state"),
        ("reader", ReaderState.DETACHED, "without a reader"),
        ("reader", ReaderState.UNCLAIMED, "exactly if it is claimed"),
        ("committed_length", 1, "in flight from 1 to"),
    ],
)
def test_validation_finds_a_field_that_contradicts_the_state(field_name, value, message):
    pipeline = Pipeline()
    (sequence,) = start_streams(pipeline, 1, max_tokens=100)
    pipeline.scheduler.validate_state()
    setattr(sequence, field_name, value)
    with pytest.raises(SequenceStateError, match=message):
        pipeline.scheduler.validate_state()


def test_validation_finds_a_sequence_that_nothing_would_advance():
    pipeline = Pipeline()
    (sequence,) = start_streams(pipeline, 1, max_tokens=100)
    pipeline.scheduler._queues.dequeue_sequence(sequence)
    with pytest.raises(SequenceStateError, match="is in no queue"):
        pipeline.scheduler.validate_state()


def test_states_stay_valid_under_random_requests_and_capacities():
    loads = [RandomLoad(random.Random(seed)) for seed in range(5)]
    for load in loads:
        load.run_steps()  # validates after each step
    assert sum(load.scheduler.preemption_count for load in loads)


def test_deadline_orders_sequences_only_within_their_class():
    priorities = [Priority(value, deadline) for value in ServiceClass for deadline in (0, 1e13)]
    assert all(first < second for first, second in itertools.pairwise(priorities))
