import pytest

from tests.promises.accounting_checker import check_accounting_history, may_hold_reservation
from tests.promises.history import (
    Chunk,
    Deletion,
    Exchange,
    Fault,
    History,
    KeyUsage,
    Request,
    Window,
)

pytestmark = pytest.mark.unit


def create_stream(token_count, ending, url="a", sent_s=100.0):
    """Its prompt has 2 tokens, and its `max_tokens` is 10."""
    chunks = [Chunk(index, 5, "a", None, sent_s + 1) for index in range(token_count)]
    exchange = Exchange(url, sent_s, status=200, chunks=chunks, ending=ending, ended_s=sent_s + 2)
    return Request({"prompt": [1, 2], "max_tokens": 10}, "cmpl-1", [exchange])


def list_broken_promises(**fields):
    history = History(coordinator_names=["coordinator"], **fields)
    return [violation.promise for violation in check_accounting_history(history)]


@pytest.mark.parametrize(
    "ending, hosts, stored_counts, expected",
    [
        ("done", [], (1, 2, 6), []),
        ("done", [], (1, 2, 7), ["usage"]),
        ("done", [], (2, 4, 6), ["usage"]),
        ("done", [], None, ["usage"]),
        ("done", ["coordinator", "desk"], (1, 2, 5), ["usage"]),
        ("broken", ["coordinator"], (1, 2, 8), []),
        ("broken", ["coordinator"], (1, 2, 5), ["usage"]),
        ("broken", ["coordinator"], (1, 2, 11), ["usage"]),
        ("broken", ["coordinator", "desk"], (1, 2, 5), ["usage"]),
    ],
)
def test_stored_usage(ending, hosts, stored_counts, expected):
    usage = KeyUsage("key", 1, None, [create_stream(6, ending)], stored_counts)
    faults = [Fault("kill", 101.0, 105.0, hosts)]
    assert list_broken_promises(key_usages=[usage], faults=faults) == expected


@pytest.mark.parametrize("daily_limit, expected", [(16, []), (15, ["limit"])])
def test_daily_limit(daily_limit, expected):
    requests = [create_stream(6, "done"), create_stream(6, "done")]
    usage = KeyUsage("key", 1, daily_limit, requests, (2, 4, 12))
    assert list_broken_promises(key_usages=[usage]) == expected


def test_charge_above_the_daily_limit():
    usage = KeyUsage("key", 1, 10, [create_stream(6, "broken")], (1, 2, 9))
    assert list_broken_promises(key_usages=[usage]) == ["limit"]


@pytest.mark.parametrize(
    "daily_limit, detail, token_count, expected",
    [
        (None, "freeze empty", 256, []),
        (None, "freeze empty", 255, ["usage"]),
        (None, "freeze keep", 256, ["usage"]),
        (1000, "freeze empty", 256, ["usage"]),
    ],
)
def test_only_an_unstored_grant_loses_a_charge(daily_limit, detail, token_count, expected):
    stream = create_stream(300, "broken")
    stream.body["max_tokens"] = 400
    usage = KeyUsage("key", 1, daily_limit, [stream], (1, 2, token_count))
    faults = [Fault("no_majority", 101.0, 105.0, ["coordinator", "coordinator"], detail)]
    assert list_broken_promises(key_usages=[usage], faults=faults) == expected


@pytest.mark.parametrize(
    "ending, kind, expected",
    [
        ("broken", "kill_ledger_keep", ["limit"]),
        ("closed", "kill_ledger_keep", []),
        ("broken", "partition_ledger", []),
    ],
)
def test_refused_resume(ending, kind, expected):
    stream = create_stream(6, ending)
    resume = Exchange("b", 110.0, 5, 200, error_code="daily_tokens_reserved", ended_s=111.0)
    stream.exchanges.append(resume)
    usage = KeyUsage("key", 1, 12, [stream], (1, 2, 6))
    assert list_broken_promises(key_usages=[usage], faults=[Fault(kind, 101.0, 105.0)]) == expected


def test_finished_resume_holds_no_reservation_after_a_power_loss():
    stream = create_stream(6, "broken")
    stream.exchanges.append(Exchange("b", 104.0, 5, 200, ending="done", ended_s=105.0))
    refusal = Exchange("b", 120.0, status=429, error_code="daily_tokens_reserved", ended_s=120.0)
    assert not may_hold_reservation(stream, refusal, Window("power_loss", 101.0, 130.0, url="a"))


@pytest.mark.parametrize(
    "released_s, sent_s, expected",
    [(105.0, 110.0, []), (105.0, 120.0, ["limit"]), (121.0, 120.0, []), (None, 120.0, [])],
)
def test_reservation_after_a_power_loss(released_s, sent_s, expected):
    stream = create_stream(6, "broken")
    stream.released_s = released_s
    refusal = Exchange("b", sent_s, status=429, error_code="daily_tokens_reserved", ended_s=sent_s)
    usage = KeyUsage("key", 1, 12, [stream, Request(stream.body, None, [refusal])], (1, 2, 6))
    windows = [Window("power_loss", 101.0, 123.0, "a")]
    assert list_broken_promises(key_usages=[usage], windows=windows) == expected


@pytest.mark.parametrize(
    "url, ended_s, expected",
    [("a", 102.0, False), ("a", 130.0, False), ("b", 102.0, False), ("b", 119.0, True)],
)
def test_request_without_a_status_holds_a_reservation_only_while_it_is_open(url, ended_s, expected):
    request = Request({}, None, [Exchange(url, 100.0, ending="broken", ended_s=ended_s)])
    refusal = Exchange("b", 120.0, status=429, error_code="daily_tokens_reserved", ended_s=120.0)
    assert may_hold_reservation(request, refusal, Window("power_loss", 101, 130, "a")) == expected


@pytest.mark.parametrize(
    "statuses, audit_statuses, store_keys, expected",
    [
        ([404, 503], [404], [], []),
        ([404, 200], [404], [], ["deletion"]),
        ([404], [404, 200], [], ["deletion"]),
        ([404], [], [], ["deletion"]),
        ([404], [404], ["checkpoints/resp_1"], ["deletion"]),
    ],
)
def test_deleted_response(statuses, audit_statuses, store_keys, expected):
    deletion = Deletion("resp_1", 1.0, 2.0, statuses, audit_statuses, store_keys)
    assert list_broken_promises(deletions=[deletion]) == expected
