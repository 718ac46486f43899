import pytest

from tests.known_issues import parametrize_trigger
from tests.models.schemas.matchers import classify_answer

pytestmark = pytest.mark.multiprocess


@parametrize_trigger("keyword", "items", "contains", "only the validation enforces `contains`")
def test_model_cannot_write_an_invalid_array(keyword):
    assert classify_answer({"type": "array", keyword: {"const": 1}}, "[2]") == "masked"
