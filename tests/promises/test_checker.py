import copy

import pytest

from layerpool.models.directory import open_model
from layerpool.models.reference import generate_reference
from tests.promises.api_checker import (
    check_api_history,
    check_later_views,
    check_overload_refusals,
    check_polled_stall,
)
from tests.promises.checker import check_history
from tests.promises.history import (
    Chunk,
    Event,
    Exchange,
    Fault,
    History,
    KeyRecord,
    Observation,
    Request,
    Result,
    Window,
)

pytestmark = pytest.mark.unit

BODY = {"prompt": [11, 12, 13], "max_tokens": 6, "seed": 5, "ignore_eos": True}
STAGES = [("a", 0, 4), ("b", 4, 8)]


@pytest.fixture
def history(tiny_model_path):
    """One correct stream that broke after index 2 and was resumed after index 1."""
    (token_ids,) = generate_reference(tiny_model_path, [BODY])
    decode_next = open_model(tiny_model_path).tokenizer.create_detokenizer().decode_next
    chunks = [
        Chunk(
            index,
            token_id,
            decode_next(token_id),
            "length" if index == 5 else None,
            10 + index / 10,
        )
        for index, token_id in enumerate(token_ids)
    ]

    def create_exchange(start, end, ending):
        sent_chunks = copy.deepcopy(chunks[start:end])
        return Exchange("url", 9.0, start - 1, 200, 9.1, chunks=sent_chunks, ending=ending)

    exchanges = [create_exchange(0, 3, "broken"), create_exchange(2, 6, "done")]
    request = Request(BODY, "cmpl-1", exchanges, "completed", [create_exchange(5, 6, "closed")])
    observation = Observation(1.0, "url", 0, 3, "leader", "serving", STAGES)
    return History(layer_count=8, requests=[request], observations=[observation])


@pytest.fixture
def list_broken_promises(history, tiny_model_path):
    return lambda: {violation.promise for violation in check_history(history, tiny_model_path)}


def test_correct_history_passes(list_broken_promises):
    assert list_broken_promises() == set()


def test_wrong_token(history, list_broken_promises):
    history.requests[0].exchanges[1].chunks[2].token_id ^= 1
    assert list_broken_promises() - {"text"} == {"P1"}


def test_wrong_text(history, list_broken_promises):
    history.requests[0].exchanges[1].chunks[2].text += "x"
    assert list_broken_promises() == {"text"}


def test_ignored_stop_string(history, list_broken_promises):
    request = history.requests[0]
    request.body = BODY | {"stop": ["no output contains this"]}
    assert list_broken_promises() == set()
    request.body = BODY | {"stop": ["".join(x.text for x in request.exchanges[0].chunks[1:])]}
    assert list_broken_promises() == {"text", "P2"}


def test_seed_that_changes_in_a_resume(history, list_broken_promises):
    history.requests[0].exchanges[1].seed = BODY["seed"] + 1
    assert list_broken_promises() == {"P1"}


def test_resume_with_another_key(history, list_broken_promises):
    history.requests[0].foreign_status = 200
    assert list_broken_promises() == {"keys"}


@pytest.mark.parametrize(
    "is_revoked, statuses, audit_statuses",
    [(False, [200, 401], [200, 200]), (False, [200], [401]), (True, [200], [401, 200])],
)
def test_inconsistent_key(history, list_broken_promises, is_revoked, statuses, audit_statuses):
    history.keys = [KeyRecord(1.0, 2.0, is_revoked, statuses, audit_statuses)]
    assert list_broken_promises() == {"keys"}


def test_request_that_does_not_expire(history, list_broken_promises):
    history.requests[0].audit[0].sent_s = 3 * history.retention_s
    assert list_broken_promises() == {"expiry"}


def test_request_that_expires(history, list_broken_promises):
    for time_s, expected in [(3000.0, {"durability"}), (4000.0, set())]:
        history.requests[0].audit = [Exchange("url", time_s, 4, 404, time_s, ending="refused")]
        assert list_broken_promises() == expected


def test_audit_that_stalls_early(history, list_broken_promises):
    stalled = Exchange("url", 8.0, 4, 200, 8.1, error_code="stream_stalled", ending="error")
    history.requests[0].audit.insert(0, stalled)
    assert list_broken_promises() == {"P4"}


def test_audit_that_breaks_in_a_healthy_pool(history, list_broken_promises):
    history.requests[0].audit.insert(0, Exchange("url", 8.0, 4, 200, 8.1))
    assert list_broken_promises() == set()
    history.windows = [Window("healthy", 7.0, 100.0)]
    assert list_broken_promises() == {"P2"}


def test_retracted_token(history, list_broken_promises):
    history.requests[0].exchanges[1].chunks[0].token_id ^= 1
    assert list_broken_promises() == {"P2"}


def test_repeated_token(history, list_broken_promises):
    chunks = history.requests[0].exchanges[0].chunks
    chunks.append(chunks[-1])
    assert list_broken_promises() == {"P2"}


@pytest.mark.parametrize("chunk_index", [0, 1, -1])
def test_skipped_token(history, list_broken_promises, chunk_index):
    del history.requests[0].exchanges[1].chunks[chunk_index]
    assert list_broken_promises() == {"P2"}


def test_request_that_was_not_durable(history, list_broken_promises):
    history.requests[0].audit = [Exchange("url", 20.0, 4, 404, 20.1, ending="refused")]
    assert list_broken_promises() == {"durability"}
    history.windows = [Window("rollback", 10.0, 15.0)]  # the restored copy holds the request
    assert list_broken_promises() == {"durability"}
    history.windows = [Window("rollback", 5.0, 15.0)]
    assert list_broken_promises() == set()


def test_stream_that_hangs(history, list_broken_promises):
    history.requests[0].outcome = "open"
    assert list_broken_promises() == {"P4"}


def test_silence_past_the_stall_timeout(history, list_broken_promises):
    history.requests[0].exchanges[0].ended_s = 700.0
    assert list_broken_promises() == {"P4"}


@pytest.mark.parametrize("kind", ["no_memory", "no_majority"])
def test_admission_that_must_be_refused(history, list_broken_promises, kind):
    history.windows = [Window(kind, 5.0, 15.0)]
    assert list_broken_promises() == {"P4"}


@pytest.mark.parametrize(
    "epoch, stages", [(3, [("a", 0, 8)]), (2, STAGES), (4, [("a", 0, 5), ("b", 4, 8)])]
)
def test_inconsistent_epoch(history, list_broken_promises, epoch, stages):
    history.observations.append(Observation(2.0, "url", 0, epoch, "leader", "serving", stages))
    assert list_broken_promises() == {"P3"}


def test_new_epoch_without_majority(history, list_broken_promises):
    history.requests.append(Request(BODY, exchanges=[Exchange("url", 21.0, -1, 503, 21.1)]))
    history.windows = [Window("no_majority", 20.0, 30.0)]
    assert list_broken_promises() == set()
    history.observations.append(Observation(25.0, "url", 0, 4, "leader", "serving", STAGES))
    assert list_broken_promises() == {"P3"}


def test_missing_failover(history, list_broken_promises):
    history.windows = [Window("persistent", 10.0, 30.0)]
    history.requests[0].exchanges[1].chunks[-1].time_s += 20
    assert list_broken_promises() == {"failover"}


def test_pause_in_planned_move(history, list_broken_promises):
    history.windows = [Window("planned_move", 5.0, 15.0)]
    assert list_broken_promises() == set()
    history.requests[0].exchanges[1].chunks[-1].time_s += 4
    assert list_broken_promises() == {"P5/P6"}


@pytest.fixture
def response(history, tiny_model_path):
    """A correct background response: a broken stream, a poll, a resume, and the audit."""
    tokenizer = open_model(tiny_model_path).tokenizer
    messages = [{"role": "user", "content": "Hello"}]
    body = BODY | {"prompt": tokenizer.encode_chat(messages), "background": True}
    (token_ids,) = generate_reference(tiny_model_path, [body])
    texts = list(map(tokenizer.create_detokenizer().decode_next, token_ids))

    def create_exchange(action, start, end, status=None):
        exchange = Exchange("url", 9.0, start - 1, 200, 9.1, ended_s=9.2, action=action)
        exchange.chunks = [
            Chunk(index, token_ids[index], "", None, 9.2) for index in range(start, end)
        ]
        if action != "retrieve":
            exchange.events = [
                Event(index, "delta", 0, texts[index]) for index in range(start, end)
            ]
        if status:
            exchange.ending, exchange.result = "done", Result(status, "".join(texts[:end]), end)
        return exchange

    exchanges = [
        create_exchange("create", 0, 3),
        create_exchange("retrieve", 0, 4, "in_progress"),
        create_exchange("resume", 2, 6, "incomplete"),
    ]
    audit = [create_exchange("retrieve", 0, 6, "incomplete")]
    audit[0].sent_s = audit[0].ended_s = 20.0
    history.api_requests = [Request(body, "resp_1", exchanges, "completed", audit)]
    return history.api_requests[0]


@pytest.fixture
def list_broken_api_promises(history, response, tiny_model_path):
    return lambda: {violation.promise for violation in check_api_history(history, tiny_model_path)}


def test_correct_response_passes(list_broken_api_promises):
    assert list_broken_api_promises() == set()


@pytest.mark.parametrize(
    "get_target, field, value, expected",
    [
        (lambda response: response.exchanges[0].chunks[0], "token_id", 11, "P1"),
        (lambda response: response.exchanges[2], "seed", 6, "P1"),
        (lambda response: response.exchanges[2].chunks[0], "token_id", 11, "P2"),
        (lambda response: response.exchanges[2].events[1], "number", 4, "P2"),
        (lambda response: response.exchanges[2].events[0], "checksum", 1, "P2"),
        (lambda response: response.exchanges[2].events[-1], "delta", None, "P2"),
        (lambda response: response.exchanges[2].events[-1], "delta", "wrong", "text"),
        (lambda response: response.exchanges[1].result, "text", "wrong", "result"),
        (lambda response: response.exchanges[1].result, "status", "incomplete", "result"),
        (lambda response: response.exchanges[1], "action", "retrieve_final", "result"),
        (lambda response: response.audit[0].result, "status", "completed", "result"),
        (lambda response: response.audit[0].result, "token_count", 7, "result"),
        (lambda response: response.audit[0].result, "metadata", {"a": "b"}, "result"),
        (lambda response: response.exchanges[0], "error_code", "cancelled", "outcome"),
        (lambda response: response.exchanges[1], "status", 503, "P4"),
        (lambda response: response.audit[0], "status", 404, "durability"),
        (lambda response: response, "outcome", "open", "P4"),
        (lambda response: response, "foreign_status", 200, "keys"),
    ],
)
def test_wrong_response_field(
    response, list_broken_api_promises, get_target, field, value, expected
):
    setattr(get_target(response), field, value)
    assert expected in list_broken_api_promises()


def test_partial_result_without_background(response, list_broken_api_promises):
    response.body["background"] = False
    assert list_broken_api_promises() == {"result"}


@pytest.mark.parametrize("number, expected", [(2, set()), (3, {"P2"})])
def test_error_event_number(response, list_broken_api_promises, number, expected):
    response.exchanges[0].events.append(Event(number, "error", 0))
    assert list_broken_api_promises() == expected


def test_blocking_request_that_hangs(history, list_broken_api_promises):
    history.api_requests.append(Request(BODY, exchanges=[Exchange("url", 9.0)]))
    assert list_broken_api_promises() == {"P4"}


def test_lost_cancellation(history, response, list_broken_api_promises):
    del response.exchanges[2]
    cancellation = response.exchanges[1]
    cancellation.action, cancellation.result.status = "cancel", "cancelled"
    assert list_broken_api_promises() == {"outcome"}  # the audit has the status `incomplete`
    history.windows = [Window("rollback", 5.0, 15.0)]
    assert list_broken_api_promises() == set()


def test_in_progress_after_the_final_status(response, list_broken_api_promises):
    response.exchanges[1].sent_s = response.exchanges[1].ended_s = 15.0
    assert list_broken_api_promises() == {"outcome"}


@pytest.fixture
def refused_request(history):
    """A correct 429: two requests of its key wait in a queue of four."""
    history.max_waiting_requests = 4
    for index in range(2):
        exchange = Exchange("url", 50.0, -1, 200, 50.1, ending="closed", ended_s=55.0)
        history.idle_pool_requests.append(Request(BODY, f"cmpl-{index}", [exchange], "cancelled"))
    refusal = Exchange("url", 51.0, -1, 429, 51.1, True, "pool_overloaded", ending="refused")
    history.idle_pool_requests.append(Request(BODY, None, [refusal], "refused"))
    return history.idle_pool_requests[-1]


@pytest.mark.parametrize(
    "field, value, expected",
    [
        ("has_retry_after", True, set()),
        ("has_retry_after", False, {"P4"}),
        ("error_code", "pool_unavailable", {"overload"}),
        ("url", "another url", set()),
        ("sent_s", 57.0, {"overload"}),
    ],
)
def test_overload_refusal(refused_request, list_broken_api_promises, field, value, expected):
    setattr(refused_request.exchanges[0], field, value)
    assert list_broken_api_promises() == expected


def test_overload_that_refuses_another_key(refused_request, list_broken_api_promises):
    refused_request.key_index = 1
    assert list_broken_api_promises() == {"overload"}


def test_one_key_that_fills_the_queue_justifies_no_refusal_of_another(
    history, refused_request, list_broken_api_promises
):
    for index in range(2):
        exchange = Exchange("url", 50.0, -1, 200, 50.1, ending="closed", ended_s=51.05)
        history.idle_pool_requests.append(Request(BODY, f"more-{index}", [exchange], "cancelled"))
    assert list_broken_api_promises() == set()
    refused_request.key_index = 1
    assert list_broken_api_promises() == {"overload"}


@pytest.mark.parametrize(("polled_text", "expected_count"), [("", 0), ("a", 1)])
def test_polled_and_deleted_responses_wait_in_the_queue(polled_text, expected_count):
    history = History(max_waiting_requests=4)
    exchanges = [
        Exchange("url", time_s, status=200, ended_s=time_s, result=Result("in_progress", text, 0))
        for time_s, text in [(1.0, ""), (5.0, polled_text), (20.0, "a")]
    ]
    history.api_requests.append(Request({"background": True}, "polled", exchanges))
    stream = Exchange("url", 1.0, status=200, ended_s=20.0)
    history.deletion_requests.append(Request({"background": True, "stream": True}, "id", [stream]))
    refusal = Exchange("url", 10.0, -1, 429, 10.1, error_code="pool_overloaded")
    history.requests.append(Request(BODY, None, [refusal], "refused"))
    assert len(list(check_overload_refusals(history))) == expected_count


def test_admission_beyond_the_queue_limit(history, refused_request, list_broken_api_promises):
    history.max_waiting_requests = 2
    assert list_broken_api_promises() == {"overload"}


def test_overload_that_breaks_a_stream(history, refused_request, list_broken_api_promises):
    history.idle_pool_requests[0].exchanges[0].ending = "broken"
    assert list_broken_api_promises() == {"overload"}


def test_resumed_chunk_that_differs_in_another_field(history, list_broken_promises):
    history.requests[0].exchanges[1].chunks[0].checksum = 1
    assert list_broken_promises() == {"P2"}


def test_resumed_usage_chunk_that_differs(history, list_broken_promises):
    history.requests[0].exchanges[1].usage = {"prompt_tokens_details": {"cached_tokens": 32}}
    history.requests[0].audit[0].usage = {"prompt_tokens_details": {"cached_tokens": 0}}
    assert list_broken_promises() == {"P2"}


@pytest.mark.parametrize("status", ["cancelled", "in_progress", "failed"])
@pytest.mark.parametrize("token_count, expected_count", [(3, 0), (2, 1)])
def test_view_without_a_streamed_token(history, response, status, token_count, expected_count):
    result = Result(status, "", token_count)
    response.exchanges[1:], response.audit = [Exchange("url", 10.0, result=result)], []
    assert len(list(check_later_views(history, response))) == expected_count


@pytest.mark.parametrize("status, expected_count", [("queued", 0), ("in_progress", 1)])
def test_polls_that_hide_a_stall(history, response, status, expected_count):
    response.exchanges[1:] = [
        Exchange("url", time_s, ended_s=time_s, action="retrieve", result=Result(name, "", 3))
        for time_s, name in [(10.0, "in_progress"), (20.0 + history.stall_timeout_s, status)]
    ]
    assert len(list(check_polled_stall(history, response))) == expected_count


@pytest.mark.parametrize(
    "status, start_s, end_s, expected",
    [
        ("failed", 5.0, 6.0, {"result", "outcome"}),
        ("queued", -700.0, 6.0, set()),
        ("queued", 5.0, 6.0, {"result"}),
        ("queued", -700.0, -98.0, {"result"}),
    ],
)
def test_status_of_a_view_during_a_fault(
    history, response, list_broken_api_promises, status, start_s, end_s, expected
):
    response.exchanges[1].result.status = status
    history.faults = [Fault("shrink", start_s, end_s)]
    assert list_broken_api_promises() == expected


def test_background_response_outlasts_the_retention_of_streams(
    history, response, list_broken_api_promises
):
    audit = response.audit[0]
    audit.sent_s = audit.answered_s = audit.ended_s = 3 * history.retention_s
    assert list_broken_api_promises() == set()
    audit.status, audit.result, audit.chunks = 404, None, []
    assert list_broken_api_promises() == {"durability"}
