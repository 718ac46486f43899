"""The recovery rule, on a scripted pool and a simulated clock."""

from types import SimpleNamespace

import pytest

from tests.promises import driver
from tests.promises.history import Chunk, Exchange, History, Request

pytestmark = pytest.mark.unit

URL = "http://coordinator"


@pytest.mark.parametrize(
    ("queued_times_s", "running_time_s", "expected_failure"),
    [
        ([20, 59], 59, None),
        ([50, 100, 150], 1, "60 s after the last fault: queued-1"),
        ([70], 30, "60 s after the last fault: queued-0"),
        ([50], 70, "60 s after the last fault: running"),
    ],
)
def test_every_request_must_advance_within_the_timeout_although_the_cache_is_full(
    monkeypatch, queued_times_s, running_time_s, expected_failure
):
    """The times are those of each request's next and last token, after a repair at 0 s."""
    clock = SimpleNamespace(now_s=0.0)
    history, recorder, token_times_s = History(), SimpleNamespace(statuses={}), {}
    load = {"waiting_count": 1, "cache_token_count": 900}
    status = {"is_ready": True, "coordinators": ["coordinator"], "nodes": []}
    status["pipelines"] = [{"load": load | {"cache_token_capacity": 1000}}]

    def add_request(request_id, sent_s, token_time_s, chunks=()):
        history.requests.append(Request({}, request_id, [Exchange(URL, sent_s, chunks=[*chunks])]))
        token_times_s[request_id] = token_time_s

    def advance_clock():
        clock.now_s += 0.25
        recorder.statuses[URL] = clock.now_s, status
        for request in history.requests:
            if token_times_s[request.request_id] == clock.now_s:
                request.exchanges[0].chunks.append(Chunk(0, 0, "", None, clock.now_s))
                request.outcome = "completed"

    for index, time_s in enumerate(queued_times_s):
        add_request(f"queued-{index}", -1, time_s)
    add_request("running", -2, running_time_s, [Chunk(0, 0, "", None, -1)])
    add_request("new", 1, 2)
    monkeypatch.setattr(driver, "get_time_s", lambda: clock.now_s)
    monkeypatch.setattr(driver, "time", SimpleNamespace(sleep=lambda _: None))
    failure = driver.wait_for_service(recorder, history, [URL], advance_clock)
    assert failure == (expected_failure and f"{expected_failure} has no new token from {URL}")
