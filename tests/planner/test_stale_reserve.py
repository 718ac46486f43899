"""The reserve for a peak that has ended, or for a forecast, blocks no copy and no drain."""

from layerpool.planner.estimation.load import LoadEstimator
from tests.planner.pools import TOKENS_PER_STREAM, Pool, replace_demand
from tests.planner.test_protection import list_single_layers

PEAK_STREAM_COUNT = 900


class PoolAfterPeak(Pool):
    """The scheduler's desired cache stays at the peak, from which it decays for minutes."""

    def __init__(self):
        super().__init__([(1.0, 18)] * 3, 8, PEAK_STREAM_COUNT)
        self.run(30)
        self.stream_count = 8
        for node in self.nodes.values():
            node.disk = set(range(8))

    def _create_view(self):
        peak_count = PEAK_STREAM_COUNT * TOKENS_PER_STREAM
        return replace_demand(super()._create_view(), desired_token_count=peak_count)


def test_layers_get_their_second_copies_back_after_a_peak():
    assert not list_single_layers(PoolAfterPeak().run(15))


def test_drain_after_a_peak_waits_for_no_timeout():
    pool = PoolAfterPeak().run(15)
    name = pool.routes.decode[0].node
    pool.nodes[name].is_leaving = True
    assert name not in pool.run(5, transfer_factor=10).routes.get_layers()


def test_forecast_leaves_room_for_every_second_copy_beside_small_weights(monkeypatch):
    monkeypatch.setattr(LoadEstimator, "predict_cache_token_count", lambda *_: 10**7)
    monkeypatch.setattr("tests.planner.pools.WEIGHT_BYTES", 1_000_000)
    assert not list_single_layers(Pool([(1.0, 0.8)] * 3, 8, 8).run(15))
