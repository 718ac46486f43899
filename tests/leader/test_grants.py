"""A leader generates only within a request's grant, and reports the progress of a prefill."""

import pytest

from layerpool.scheduler.table import ADOPTED_GRACE_S
from tests.leader.test_logprobs import TOKEN_COUNT, Leader
from tests.scheduler.pipeline import STEP_S, create_request


def run_steps(leader, duration_s):
    for _ in range(int(duration_s / STEP_S)):
        leader.run_step()


@pytest.mark.parametrize("pause_s", [1, ADOPTED_GRACE_S + 1])
def test_request_waits_at_its_grant(pause_s):
    leader = Leader()
    leader.requests.grant_tokens(leader.now_s, "a", 10)
    reader = leader.attach_reader(0)
    leader.run_until(lambda: len(reader) == 10)
    sequence = leader.scheduler.sequences["a"]
    run_steps(leader, pause_s)
    assert len(reader) == 10
    assert leader.requests.grant_tokens(leader.now_s, "a", TOKEN_COUNT)
    assert (leader.scheduler.sequences["a"] is sequence) == (pause_s < ADOPTED_GRACE_S)
    leader.run_until(lambda: reader == list(range(TOKEN_COUNT)))


def test_grant_ends_with_the_last_reader():
    leader = Leader()
    leader.requests.grant_tokens(leader.now_s, "a", TOKEN_COUNT)
    reader = leader.attach_reader(0)
    leader.run_until(lambda: len(reader) == 5)
    leader.detach_readers()
    leader.requests.grant_tokens(leader.now_s, "a", 8)
    reader = leader.attach_reader(5)
    run_steps(leader, 5)
    assert len(reader) == 8


def test_only_a_prefill_that_advances_is_reported(monkeypatch):
    monkeypatch.setattr("layerpool.leader.requests.PROGRESS_INTERVAL_S", 0.0)
    leader = Leader()
    request = create_request("long", prompt_length=2000, max_tokens=20)
    leader.requests.attach_request(leader.now_s, request, [])
    leader.run_until(lambda: any(run.request_id == "long" for run in leader.runs))
    run_count = len(leader.runs)
    for _ in range(10):
        leader.requests.expire_requests(leader.now_s, True, lambda: None)
    assert len(leader.runs) == run_count
    leader.run_until(lambda: "long" not in leader.scheduler.sequences)
    token_counts = [len(run.token_ids) for run in leader.runs if run.request_id == "long"]
    assert token_counts[0] == 0
    assert token_counts[-20:] == [1] * 20
