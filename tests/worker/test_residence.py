from layerpool.protocol.messages import Microbatch
from layerpool.worker import residence


def pass_workers(monkeypatch, residence_s):
    """The clocks of the two workers differ by 1,000 s."""
    monkeypatch.setattr(residence, "get_time_s", iter([5.0, 5.5, 1005.75, 1006.0]).__next__)
    microbatch = Microbatch(None, 0, 0, [], [], residence_s=residence_s)
    for _ in range(2):
        microbatch = residence.record_departure(residence.record_arrival(microbatch))
    return microbatch.residence_s


def test_residence_sums_the_time_on_workers_with_different_clocks(monkeypatch):
    assert pass_workers(monkeypatch, 0.0) == 0.75


def test_residence_that_an_older_worker_has_dropped_stays_unknown(monkeypatch):
    assert pass_workers(monkeypatch, None) is None
