"""The recovery rule, on a scripted pool and a simulated clock."""

from types import SimpleNamespace

import pytest

from tests.promises import driver
from tests.promises.history import Chunk, Exchange, History, Request

URL = "http://coordinator"


@pytest.mark.parametrize(
    ("queued_times_s", "running_time_s", "cache_token_count", "allows_backlog", "expected_failure"),
    [
        ([50, 100, 150], 1, 900, True, None),
        ([50, 100, 150], 1, 900, False, "60 s after the last fault: queued-1"),
        ([50, 100, 150], 1, 100, True, "60 s after the last fault: queued-1"),
        ([70], 1, 900, True, "61 s after the last fault: queued-0"),
        ([70], 30, 900, True, None),
        ([50, 120], 1, 900, True, "110 s after the last fault: queued-1"),
        ([50, 100], 70, 900, True, "60 s after the last fault: running"),
    ],
)
def test_only_an_advancing_queue_of_a_full_cache_extends_the_timeout(
    monkeypatch, queued_times_s, running_time_s, cache_token_count, allows_backlog, expected_failure
):
    """The times are those of each request's next and last token, after a repair at 0 s."""
    clock = SimpleNamespace(now_s=0.0)
    history, recorder, token_times_s = History(), SimpleNamespace(statuses={}), {}
    load = {"waiting_count": 1, "cache_token_count": cache_token_count}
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
    failure = driver.wait_for_service(recorder, history, [URL], advance_clock, allows_backlog)
    assert failure == (expected_failure and f"{expected_failure} has no new token from {URL}")


@pytest.mark.parametrize(("first_wait_s", "expected_flag"), [(59, False), (61, True)])
def test_backlog_is_allowed_after_faults_only_if_it_exists_without_them(
    monkeypatch, first_wait_s, expected_flag
):
    clock, flags = SimpleNamespace(now_s=0.0), []

    def wait_for_service(recorder, history, urls, on_poll, allows_backlog):
        clock.now_s += first_wait_s
        flags.append(allows_backlog)

    monkeypatch.setattr(driver, "get_time_s", lambda: clock.now_s)
    monkeypatch.setattr(driver, "wait_for_service", wait_for_service)
    monkeypatch.setattr(driver, "list_faults", lambda _: ({}, {}))
    pool = SimpleNamespace(spec=SimpleNamespace(workers=[], host_names=[]), urls=[URL])
    recorder = SimpleNamespace(statuses={URL: (0, {"nodes": []})})
    fault_driver = driver.Driver(pool, recorder, History(), 1, False)
    assert fault_driver.run_faults(0, 0, []) and fault_driver.wait_for_recovery()
    assert flags == [True, expected_flag]
