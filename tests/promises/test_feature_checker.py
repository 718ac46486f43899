import pytest

from tests.promises.feature_checker import check_feature_history
from tests.promises.history import Chunk, Exchange, History, Request

pytestmark = pytest.mark.unit

PROMPT = list(range(10, 80))  # two whole blocks


def create_turn(cache_group, sent_s, cached_token_count, prompt=PROMPT):
    exchange = Exchange("url", sent_s, status=200, ending="done", ended_s=sent_s + 1)
    exchange.chunks = [Chunk(0, 5, "a", "length", sent_s + 1)]
    exchange.usage = {
        "prompt_tokens": len(prompt),
        "completion_tokens": 1,
        "prompt_tokens_details": {"cached_tokens": cached_token_count},
    }
    body = {"prompt": prompt, "max_tokens": 1}
    return Request(body, f"cmpl-{sent_s}", [exchange], "completed", cache_group=cache_group)


def list_broken_promises(*requests):
    return [item.promise for item in check_feature_history(History(requests=list(requests)))]


@pytest.mark.parametrize(
    "cache_group, prompt, cached_token_count, expected",
    [
        ("a", PROMPT, 64, []),
        ("b", PROMPT, 0, []),
        ("b", PROMPT, 32, ["prefix"]),
        ("a", PROMPT[:40] + PROMPT[:30], 32, []),
        ("a", PROMPT[:40] + PROMPT[:30], 64, ["prefix"]),
    ],
)
def test_cached_tokens_need_a_source_in_the_group(
    cache_group, prompt, cached_token_count, expected
):
    second_turn = create_turn(cache_group, 5.0, cached_token_count, prompt)
    assert list_broken_promises(create_turn("a", 1.0, 0), second_turn) == expected


def test_later_request_is_no_source():
    assert list_broken_promises(create_turn("a", 1.0, 32), create_turn("a", 5.0, 0)) == ["prefix"]


def test_wrong_usage():
    turn = create_turn("a", 1.0, 0)
    turn.exchanges[0].usage["completion_tokens"] = 2
    assert list_broken_promises(turn) == ["usage"]


@pytest.mark.parametrize(
    "text, finish_reason, expected",
    [("[]", "stop", []), ("[", "length", []), ("[", "stop", ["schema"]), ("1", "stop", ["schema"])],
)
def test_answer_must_fit_its_schema(text, finish_reason, expected):
    body = {"response_format": {"json_schema": {"schema": {"type": "array"}}}}
    exchange = Exchange("url", 1.0, status=200, chunks=[Chunk(0, 5, text, finish_reason, 2.0)])
    assert list_broken_promises(Request(body, "cmpl-1", [exchange])) == expected


@pytest.mark.parametrize(
    "start_times, ending, expected",
    [
        ([0, 0, 7], "done", []),
        ([0, 0, 2], "done", ["overload"]),
        ([0], "refused", ["overload"]),
    ],
)
def test_resumes_obey_the_concurrency_limit(start_times, ending, expected):
    requests = []
    for start_s in start_times:
        chunks = [Chunk(index, 5, "a", None, start_s + index) for index in range(8)]
        exchanges = [Exchange("url", 0.0), Exchange("url", 0.0, chunks=chunks, ending=ending)]
        requests.append(Request({}, "cmpl-1", exchanges, max_concurrency=2))
    violations = check_feature_history(History(idle_pool_requests=requests))
    assert [violation.promise for violation in violations] == expected
