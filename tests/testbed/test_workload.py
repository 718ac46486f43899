from statistics import mean

import msgspec
import pytest

from layerpool.testbed.load.workload import Workload
from layerpool.testbed.reports.ceiling import Ceiling
from layerpool.testbed.scenario import (
    LengthDistribution,
    LoadTable,
    ModelTable,
    NetworkTable,
    Node,
    Scenario,
)

LOAD = LoadTable(LengthDistribution(400, 0.9, 6000), LengthDistribution(550, 0.7, 2000), 10)


def test_first_requests_have_the_steady_state_context_and_remaining_output():
    workload = Workload(LOAD, 8192, 100, seed=1)
    generator = workload.create_generator("test")
    lengths = [workload.draw_lengths(generator) for _ in range(50_000)]
    expected_remaining = sum(n * n / 2 for _, n in lengths) / sum(n for _, n in lengths)
    expected_context = mean(n for n, _ in lengths) + expected_remaining
    first_lengths = [workload.draw_steady_state_lengths(generator) for _ in range(2000)]
    assert mean(n for n, _ in first_lengths) == pytest.approx(expected_context, rel=0.06)
    assert mean(n for _, n in first_lengths) == pytest.approx(expected_remaining, rel=0.06)


def test_lengths_fit_the_context():
    workload = Workload(LOAD, 300, 100, seed=1)
    generator = workload.create_generator("test")
    for draw in [workload.draw_lengths, workload.draw_steady_state_lengths] * 100:
        prompt_length, output_length = draw(generator)
        assert min(prompt_length, output_length) >= 1
        assert prompt_length + output_length <= 300


def test_each_turn_continues_the_conversation_until_the_context_is_full():
    load = msgspec.structs.replace(
        LOAD,
        prompt_tokens=LengthDistribution(20, 0, 20),
        output_tokens=LengthDistribution(30, 0, 30),
        turn_count=LengthDistribution(9, 0, 9),
        shared_prefix_tokens=100,
        api_key_count=50,
    )
    workload = Workload(load, 270, 1000, seed=1)
    generator = workload.create_generator("test")
    conversation, other = (workload.draw_conversation(generator) for _ in range(2))
    history, requests = other.history.tolist(), []
    while request := workload.draw_turn(generator, conversation, workload.draw_lengths(generator)):
        assert request.prompt[:-20].tolist() == history
        conversation.record_turn(request, [7] * 30)
        history = request.prompt.tolist() + [7] * 30
        requests.append(request)
    assert [len(request.prompt) for request in requests] == [120, 170, 220]
    assert len({request.key_index for request in requests}) == 1


def create_scenario(**load_changes):
    """Each output token costs two tokens of 1 ms in each of 12 layers."""
    length = LengthDistribution(100, 0, 100)
    return Scenario(
        "test",
        10,
        ModelTable(12, 10**9, 8, 8, 1000, 0.0, 1.0, 0.0),
        NetworkTable(1000),
        (Node("fast", 16, 1.0), Node("slow", 8, 0.5), Node("late", 16, 0.5, online=False)),
        msgspec.structs.replace(LoadTable(length, length, 100), **load_changes),
    )


@pytest.mark.parametrize(
    ("speed_factors", "expected_speed"),
    [({}, 1.5), ({"fast": 0.5}, 1.0), ({"slow": 0}, 1.0), ({"late": 1}, 2.0), ({"fast": 0}, 0.0)],
)
def test_ceiling_is_proportional_to_the_usable_speed(speed_factors, expected_speed):
    rate = Ceiling(create_scenario()).compute_tokens_per_s(speed_factors, 100)
    assert rate == pytest.approx(expected_speed * 1000 / 24, rel=0.01)


def test_open_loop_stream_count_grows_with_the_request_rate():
    counts = [
        Ceiling(create_scenario(concurrency=None, requests_per_hour=rate)).estimate_stream_count()
        for rate in (100, 1900)
    ]
    assert counts == [1, 2]
