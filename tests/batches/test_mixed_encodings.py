import pytest

from layerpool.gateway.batches.lines import FileValidator, LineError
from tests.known_issues import parametrize_trigger

pytestmark = pytest.mark.unit

LINE = '{"custom_id": "%d", "method": "POST", "url": "/v1/completions", "body": {}}\r\n'


@parametrize_trigger("encoding", "utf-8", "utf-16-le", "only the first bytes select the encoding")
def test_appended_line_is_read_or_its_encoding_is_named(encoding):
    validator = FileValidator()
    try:
        validator.validate_data((LINE % 1).encode() + (LINE % 2).encode(encoding))
        validator.validate_data(b"")
    except LineError as error:
        assert "utf" in str(error).lower()
    else:
        assert validator.line_count == 2
