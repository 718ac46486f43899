from types import SimpleNamespace

import pytest

from layerpool.gateway.first_token_waits import FirstTokenWaits
from layerpool.protocol.status import FirstTokenWait

pytestmark = pytest.mark.unit


def test_only_interactive_requests_without_a_token_wait(monkeypatch):
    waits, outputs = FirstTokenWaits(), {"batch": [], "resumed": [1], "a": [], "b": [], "c": []}
    for time_s, (name, token_ids) in enumerate(outputs.items()):
        monkeypatch.setattr("layerpool.gateway.first_token_waits.get_time_s", time_s.__float__)
        request = SimpleNamespace(request_id=name, api_key_id="key", is_batch=name == "batch")
        waits.add_request(request, token_ids)
    assert waits.summarize_waits() == FirstTokenWait(3, 2.0)
    outputs["a"].append(1)
    waits.remove_request("c")
    assert waits.count_by_key() == {"key": 1}
    assert waits.summarize_waits() == FirstTokenWait(1, 1.0)
