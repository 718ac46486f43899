"""Changed limits and revocations reach running requests, at a cost that follows the changes."""

import sys

import pytest

from layerpool.ledger import layout
from layerpool.ledger.accounts import KeyLimits
from layerpool.ledger.ledger import (
    GATEWAY_TIMEOUT_S,
    MAINTENANCE_INTERVAL_S,
    MAX_CONTINUED_REQUEST_COUNT,
)
from layerpool.protocol.context_limits import ContextLimits
from layerpool.protocol.ledger import GRANT_TOKEN_COUNT, NewChoice, Report, RequestPhase, Usage
from tests.ledger.harness import PROMPT_TOKEN_COUNT, LedgerHarness, create_admission
from tests.ledger.test_ledger import count_charged_tokens, start_request


def change_limits(harness, **limits):
    harness.limits["key"] = KeyLimits(**limits)
    run_tick(harness)


def run_tick(harness):
    harness.ledger.handle_tick(MAINTENANCE_INTERVAL_S, is_serving=True)
    harness.commit_log()


def use_grants(harness, request_id):
    """Report tokens until the grant stops rising, and return their count."""
    request = harness.load_request(request_id)
    while (state := request.state).token_count < state.grants.get("a", 0):
        harness.send_report("a", request_id, "running", state.token_count, state.grants["a"])
    return state.token_count


def count_operations(function):
    """Return the number of Python lines that `function` executes."""
    line_count = 0

    def count_line(frame, event, argument):
        nonlocal line_count
        line_count += event == "line"
        return count_line

    previous_trace = sys.gettrace()
    sys.settrace(count_line)
    try:
        function()
    finally:
        sys.settrace(previous_trace)
    return line_count


def create_exhausted_lines(line_count, slot_count):
    """Each line has used its reservation of one token, and the key all of its tokens."""
    harness = LedgerHarness(max_concurrent_requests=slot_count, max_tokens_per_day=line_count)
    harness.ledger.connect_gateway("a")
    for index in range(line_count):
        choice = NewChoice(f"line-{index}", b"record", 1000, Usage(1, 0), 0)
        parts = layout.split_record(choice.request_id, choice.record)
        harness.limits["key"] = KeyLimits(slot_count, index + 1)
        harness.ledger.admit_batch_line("a", "key", choice, 1, parts)
        harness.commit_log()
        assert use_grants(harness, choice.request_id) == 1
        harness.limits["key"] = KeyLimits(slot_count, line_count)
    return harness


@pytest.mark.parametrize("slot_count", [None, 2])
def test_tick_costs_nothing_for_lines_that_do_not_change(slot_count):
    def count_tick_operations(line_count):
        harness = create_exhausted_lines(line_count, slot_count)
        harness.ledger.handle_tick(2 * GATEWAY_TIMEOUT_S, is_serving=True)
        harness.commit_log()
        assert len(harness.ledger.accounts.by_key["key"].exhausted) == line_count
        idle_count = count_operations(lambda: run_tick(harness))
        harness.advance_day()
        midnight_count = count_operations(lambda: run_tick(harness))
        assert harness.read_state("line-0").phase is RequestPhase.RUNNING
        return idle_count, midnight_count

    counts = count_tick_operations(10_000), count_tick_operations(1000)
    assert all(large <= 1.2 * small for large, small in zip(*counts, strict=True)), counts


def test_removed_limit_continues_all_lines_over_several_ticks():
    harness = create_exhausted_lines(2 * MAX_CONTINUED_REQUEST_COUNT, None)
    account = harness.ledger.accounts.by_key["key"]
    for step_count in 1, 2:
        change_limits(harness)
        assert len(account.running) == step_count * MAX_CONTINUED_REQUEST_COUNT


@pytest.mark.parametrize("has_restarted", [False, True])
@pytest.mark.parametrize("is_background", [False, True])
@pytest.mark.parametrize("initial_limit", [None, 10_000])
def test_lowered_limit_applies_to_running_requests(initial_limit, is_background, has_restarted):
    harness = start_request({"max_tokens_per_day": initial_limit}, is_background=is_background)
    harness.admit_request("a", create_admission("newer", is_background=is_background))
    harness.commit_log()
    if has_restarted:
        harness.restart_ledger()
        harness.ledger.connect_gateway("a")
    change_limits(harness, max_tokens_per_day=900)
    assert use_grants(harness, "newer") == GRANT_TOKEN_COUNT
    assert use_grants(harness, "request") == 900 - 2 * PROMPT_TOKEN_COUNT - GRANT_TOKEN_COUNT
    if is_background:
        assert harness.read_state("request").phase is RequestPhase.WAITING
        harness.advance_day()
        run_tick(harness)
        assert use_grants(harness, "request") == 1000
    else:
        assert harness.updates["a"][-1].refusal.code == "daily_token_limit_exceeded"


@pytest.mark.parametrize(("limit", "expected_count"), [(900, 0), (2000, 1000)])
def test_interrupted_stream_keeps_its_reservation_only_if_a_new_limit_has_room(
    limit, expected_count
):
    harness = start_request({})
    harness.send_report("a", "request", "interrupted")
    change_limits(harness, max_tokens_per_day=limit)
    assert harness.read_state("request").reserved_count == expected_count


def test_response_that_waits_for_memory_keeps_its_reservation():
    harness = start_request({"max_tokens_per_day": 1000}, is_background=True)
    harness.apply_report("a", Report("request", 1, "oversized", required_token_count=100))
    run_tick(harness)
    assert harness.read_state("request").phase is RequestPhase.WAITING
    assert harness.admit_request("a", create_admission("newer")).code == "daily_tokens_reserved"
    harness.ledger.apply_context_limits(ContextLimits(present_count=2000))
    run_tick(harness)
    assert use_grants(harness, "request") == 1000 - PROMPT_TOKEN_COUNT


@pytest.mark.parametrize("is_background", [False, True])
def test_revocation_ends_running_and_waiting_requests(is_background):
    harness, request_ids = start_request({}, is_background=is_background), ["request", "queued"]
    harness.admit_request("a", create_admission("queued", is_background=is_background))
    change_limits(harness, max_concurrent_requests=1)
    change_limits(harness, max_concurrent_requests=1, is_revoked=True)
    updates = {update.request_id: update for update in harness.updates["a"]}
    for request_id in request_ids:
        failure = updates[request_id].state.failure or updates[request_id].refusal
        assert failure.code == "invalid_api_key"
        assert use_grants(harness, request_id) <= (0 if is_background else GRANT_TOKEN_COUNT)
    assert harness.admit_request("a", create_admission("new")).code == "invalid_api_key"


def test_silent_gateway_loses_its_slot_counted_from_its_last_heartbeat():
    harness = start_request()
    harness.ledger.handle_tick(GATEWAY_TIMEOUT_S - 1, is_serving=True)
    harness.ledger.disconnect_gateway("a")
    for expected_phase in RequestPhase.RUNNING, RequestPhase.INTERRUPTED:
        run_tick(harness)
        assert harness.read_state("request").phase is expected_phase


def test_abandoned_request_is_refunded_to_each_of_its_days():
    harness = start_request({}, is_background=True)
    for start in range(0, 300, 100):
        harness.send_report("a", "request", "running", start, start + 100)
        assert count_charged_tokens(harness, harness.day_index) == 100
        harness.advance_day()
        harness.restart_ledger()
    harness.ledger.abandon_request("request")
    harness.commit_log()
    usages = map(layout.decode_usage, harness.read_prefix(layout.DAILY_USAGE_PREFIX).values())
    assert [*usages, harness.read_usage()["key"]] == [Usage()] * 4


def test_line_that_waits_for_space_frees_no_slot_of_other_requests():
    harness = start_request({"max_concurrent_requests": 1})
    choice = NewChoice("line", b"record", 1000, Usage(1, 0), 0)
    line = harness.ledger.admit_batch_line("a", "key", choice, 1, {})
    line.lacks_space = True
    harness.ledger.accounts.index_request(line)
    assert harness.admit_request("a", create_admission("new")).code == "concurrency_limit_exceeded"
