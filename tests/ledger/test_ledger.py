"""The rules of the ledger's core, one at a time."""

import pytest

from layerpool.ledger.ledger import GATEWAY_TIMEOUT_S
from layerpool.protocol.ledger import (
    GRANT_STEP_TOKEN_COUNT,
    GRANT_TOKEN_COUNT,
    Report,
    RequestPhase,
    Usage,
)
from tests.ledger.harness import (
    PROMPT_TOKEN_COUNT,
    RETENTION,
    LedgerHarness,
    create_admission,
    create_chunk,
)

DAILY_LIMIT = 1000


def start_request(limits=None, **options):
    """Return a harness in which gateway `a` runs `request`, and gateway `b` is connected."""
    harness = LedgerHarness(**{"max_tokens_per_day": DAILY_LIMIT} if limits is None else limits)
    for gateway_id in "ab":
        harness.ledger.connect_gateway(gateway_id)
    assert harness.admit_request("a", create_admission("request", **options)) is None
    harness.commit_log()
    return harness


def count_charged_tokens(harness, day_index=None):
    return harness.read_usage(day_index).get("key", Usage()).completion_token_count


@pytest.mark.parametrize("is_store_failing", [False, True])
@pytest.mark.parametrize("kind", ["unlimited", "limited", "background"])
def test_grant_is_stored_before_it_is_sent(kind, is_store_failing):
    """The exception is an interactive request without a daily limit, while the store fails."""
    harness = start_request(None if kind == "limited" else {}, is_background=kind == "background")
    harness.ledger.writer.is_store_failing = is_store_failing
    harness.apply_report("a", Report("request", 0, "running", create_chunk(0, 100)))
    is_early = kind == "unlimited" and is_store_failing
    assert harness.updates["a"][-1].granted_count == GRANT_TOKEN_COUNT + 100 * is_early
    harness.commit_log()
    assert harness.updates["a"][-1].granted_count == GRANT_TOKEN_COUNT + 100
    assert harness.read_state("request").grants == {"a": GRANT_TOKEN_COUNT + 100}


def test_tokens_below_a_grant_step_cause_no_write_until_a_tick():
    harness, token_count = start_request(), GRANT_STEP_TOKEN_COUNT - 1
    for index in range(token_count):
        harness.apply_report("a", Report("request", 0, "running", create_chunk(index, index + 1)))
    assert not harness.ledger.writer.log
    harness.ledger.handle_tick(1, is_serving=True)
    harness.commit_log()
    assert harness.read_token_ids("request") == list(range(token_count))


def test_each_chunk_is_written_once():
    harness, chunk_keys = start_request({}, max_tokens=20_000), []
    for start in range(0, 20_000, 100):
        harness.apply_report("a", Report("request", 0, "running", create_chunk(start, start + 100)))
        while harness.ledger.writer.log:
            writes = harness.commit_transaction()
            chunk_keys += [key for key in writes if "/output/" in key]
            assert sum(len(value or b"") for value in writes.values()) < 2000
    assert len(set(chunk_keys)) == len(chunk_keys) > 50
    harness.send_report("a", "request", "completed", 20_000, 20_000)
    assert harness.read_token_ids("request") == list(range(20_000))


def test_report_after_a_gap_changes_nothing():
    harness = start_request()
    state = harness.read_state("request")
    harness.send_report("a", "request", "completed", 10, 20)
    assert harness.updates["a"][-1].has_gap
    assert harness.read_state("request") == state


@pytest.mark.parametrize("has_restarted", [False, True])
def test_repeated_admission_is_charged_once(has_restarted):
    harness = start_request({"max_tokens_per_day": 100, "max_concurrent_requests": 1})
    if has_restarted:
        harness.restart_ledger()
    assert harness.admit_request("a", create_admission("request")) is None
    harness.commit_log()
    assert harness.read_usage() == {"key": Usage(1, PROMPT_TOKEN_COUNT)}
    assert harness.updates["a"][-1].granted_count == 100 - PROMPT_TOKEN_COUNT


def test_gateway_is_charged_its_grant_only_after_the_timeout():
    harness = start_request()
    harness.restart_ledger()
    for elapsed_s, expected_count in (GATEWAY_TIMEOUT_S - 1, 0), (1, GRANT_TOKEN_COUNT):
        harness.ledger.handle_tick(elapsed_s, is_serving=True)
        harness.commit_log()
        assert count_charged_tokens(harness) == expected_count
    assert harness.read_state("request").phase is RequestPhase.INTERRUPTED


@pytest.mark.parametrize("is_reported", [False, True])
def test_connected_gateway_keeps_only_the_slots_that_it_reports(is_reported):
    harness = start_request()
    harness.restart_ledger()
    harness.ledger.connect_gateway("a")
    if is_reported:
        harness.send_report("a", "request", "running", 0, 0)
    harness.ledger.handle_tick(GATEWAY_TIMEOUT_S, is_serving=True)
    harness.commit_log()
    assert (harness.read_state("request").phase is RequestPhase.RUNNING) == is_reported


@pytest.mark.parametrize("ending", ["completed", "failed", "cancelled"])
def test_final_state_ignores_later_reports_and_cancellations(ending):
    harness = start_request(is_background=True)
    harness.send_report("a", "request", "running" if ending == "cancelled" else ending, 0, 5)
    harness.ledger.cancel_request(harness.load_request("request"))
    harness.commit_log()
    expected = harness.store.copy()
    assert harness.read_state("request").phase == ending
    for status in "running", "completed", "failed", "interrupted":
        harness.send_report("a", "request", status, 0, 9)
        harness.restart_ledger()
    assert harness.store == expected


def test_excess_charge_of_yesterday_gives_no_tokens_above_todays_limit():
    harness = start_request(max_tokens=500)
    harness.lose_gateway("a")
    harness.advance_day()
    harness.admit_request("b", create_admission("other"))  # reserves all that is left
    harness.ledger.connect_gateway("a")
    harness.send_report("a", "request", "running", 0, 10)
    harness.send_report("a", "request", "completed", 10, 500)
    harness.send_report("b", "other", "completed", 0, harness.read_state("other").max_tokens)
    assert count_charged_tokens(harness, harness.day_index) == DAILY_LIMIT - PROMPT_TOKEN_COUNT
    assert harness.read_state("request").charged_usage.completion_token_count == 500


@pytest.mark.parametrize("has_restarted", [False, True])
def test_end_refunds_the_excess_charge_to_its_day(has_restarted):
    harness = start_request()
    harness.lose_gateway("a")
    harness.advance_day()
    if has_restarted:
        harness.restart_ledger()
    harness.send_report("b", "request", "running")
    harness.send_report("b", "request", "completed", 0, 10)
    day_indexes = harness.day_index - 1, harness.day_index, None
    assert [count_charged_tokens(harness, x) for x in day_indexes] == [10, 0, 10]


def test_refund_exceeds_no_charge_of_its_day():
    """The request loses one gateway on each of two days."""
    harness = start_request()
    harness.lose_gateway("a")
    harness.advance_day()
    harness.admit_request("c", create_admission("other", max_tokens=200))
    harness.send_report("c", "other", "completed", 0, 200)
    harness.send_report("b", "request", "running", 0, 100)
    harness.lose_gateway("b")
    assert count_charged_tokens(harness, harness.day_index) == 200 + 100
    harness.send_report("c", "request", "completed", 100, 110)
    assert count_charged_tokens(harness, harness.day_index) == 200


@pytest.mark.parametrize("is_background", [False, True])
def test_retention_counts_only_the_time_in_which_a_result_is_usable(is_background):
    """An interactive request needs a pool that generates tokens, a background result does not."""

    def advance_time(elapsed_s, is_serving):
        harness.ledger.handle_tick(elapsed_s, is_serving)
        harness.expire_requests()
        harness.commit_log()

    harness = start_request(is_background=is_background)
    advance_time(10 * max(RETENTION), is_serving=True)  # an unfinished request never expires
    harness.send_report("a", "request", "completed", 0, 300)
    retention_s = RETENTION.background_s if is_background else RETENTION.interactive_s
    if not is_background:
        advance_time(10 * retention_s, is_serving=False)
    advance_time(retention_s - 1, is_serving=not is_background)
    assert harness.read_token_ids("request") == list(range(300))
    advance_time(RETENTION.activity_interval_s + 2, is_serving=not is_background)
    assert not harness.read_prefix("ledger/")
    assert count_charged_tokens(harness) == 300


@pytest.mark.parametrize("transaction_count", [1, 2, 3])
def test_next_ledger_finishes_a_deletion(transaction_count):
    harness = start_request({}, max_tokens=10**6)
    for start in range(0, 200 * 256, 256):  # more chunks than one commit can delete
        harness.send_report("a", "request", "running", start, start + 256)
    harness.send_report("a", "request", "closed", 200 * 256, 200 * 256)
    harness.ledger.delete_request(harness.load_request("request"))
    for _ in range(transaction_count):
        harness.commit_transaction()
    assert harness.read_prefix("ledger/")
    harness.restart_ledger()
    harness.commit_log()
    assert not harness.read_prefix("ledger/")
    assert count_charged_tokens(harness) == 200 * 256


def test_next_ledger_confirms_a_running_request_without_a_write():
    harness = start_request()
    harness.restart_ledger()
    harness.ledger.connect_gateway("a")
    harness.updates["a"].clear()
    harness.apply_report("a", Report("request", 0, "running", create_chunk(0, 10)))
    assert harness.ledger.writer.log.merge_batch(max_bytes=1000) == ({}, 1)
    harness.commit_log()
    assert harness.updates["a"][-1].granted_count == GRANT_TOKEN_COUNT
    harness.ledger.handle_tick(1, is_serving=True)
    harness.commit_log()
    assert harness.read_token_ids("request") == list(range(10))


@pytest.mark.parametrize("service_rate", [0.5, 0.8, 0.9, 1.0])
def test_finished_choice_with_a_reader_is_never_near_its_expiry(service_rate):
    """Its gateway reports it periodically, and the pool serves `service_rate` of that time."""
    harness, clock_step_s = start_request(), 2 * RETENTION.report_interval_s * service_rate
    harness.send_report("a", "request", "completed", 0, 5)
    for _ in range(30):
        harness.ledger.handle_tick(clock_step_s, is_serving=True)
        threshold_s = harness.ledger.clock.get_expiry_threshold_s(is_background=False)
        assert harness.read_state("request").activity_s >= threshold_s + RETENTION.interactive_s
        harness.send_report("a", "request", "closed", 5, 5)


@pytest.mark.xfail(strict=True, reason="nothing records how much of its grant a gateway has sent")
def test_stream_of_a_crashed_gateway_is_charged_only_its_tokens():
    harness = start_request()
    harness.send_report("a", "request", "running", 0, 10)
    harness.lose_gateway("a")
    assert count_charged_tokens(harness) == 10


@pytest.mark.parametrize(
    "stream_count",
    [400, pytest.param(5000, marks=pytest.mark.xfail(strict=True, reason="saves share 500 kB/s"))],
)
def test_each_streamed_background_response_is_saved_within_three_seconds(stream_count):
    harness, request_ids = start_request({}), [f"resp_{x:032x}" for x in range(stream_count)]
    for request_id in request_ids:
        harness.admit_request("a", create_admission(request_id, is_background=True))
        for end in 50, 51:
            harness.commit_log()
            report = Report(request_id, 1, "running", create_chunk(0, end), is_watched=True)
            harness.apply_report("a", report)
    for _ in range(30):
        harness.commit_log()
        harness.ledger.handle_tick(0.1, is_serving=True)
    harness.commit_log()
    assert sum(harness.read_state(x).token_count == 51 for x in request_ids) == stream_count
