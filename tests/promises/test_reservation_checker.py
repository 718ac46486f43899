import pytest
from msgspec.structs import replace

from tests.promises.history import Chunk, Exchange, LimitedKey, Request
from tests.promises.reservation_checker import list_answer_problems, list_usage_problems

pytestmark = pytest.mark.unit

BODY = {"prompt": [1, 2], "max_tokens": 1}
DONE = Exchange("", 0, status=200, chunks=[Chunk(0, 7, "", "length", 0)], ending="done")
REFUSED = Exchange("", 0, status=200, ending="error", error_code="daily_tokens_reserved")
KEY = LimitedKey("key", 1, 3, True, [Request(BODY, "id", [DONE])], (1, 2, 1), 3)
UNANSWERED = {"requests": [Request(BODY, None, [Exchange("", 0)])]}
BACKGROUND = {
    "requests": [],
    "background_exchange": DONE,
    "response_id": "id",
    "response_usage": {"input_tokens": 2, "output_tokens": 1},
}


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, None),
        ({"reserved_count": 7}, "has reserved tokens: 7"),
        ({"probe_result": "daily_tokens_reserved"}, "a request got daily_tokens_reserved"),
        ({"stored_counts": (1, 2, 0)}, "its usage is"),
        ({"stored_counts": (1, 2, 2), "daily_limit": 9}, "its usage is"),
        ({"daily_limit": 2}, "has used 3 of 2"),
        ({"requests": [Request(BODY, "id", [DONE, REFUSED])]}, "id got"),
        ({"requests": [Request(BODY, "id", [DONE, REFUSED])], "has_room": False}, None),
        (UNANSWERED | {"stored_counts": (1, 2, 0)}, None),
        (UNANSWERED, "its usage is"),
        (BACKGROUND | {"poll_count": 1}, None),
        (BACKGROUND | {"poll_count": 2}, "without a poll"),
    ],
)
def test_each_rule_reports_its_violation(changes, expected):
    key = replace(KEY, **changes)
    problems = [*list_answer_problems(key), *list_usage_problems(key)]
    assert [expected in problem for problem in problems] == [True] * bool(expected)
