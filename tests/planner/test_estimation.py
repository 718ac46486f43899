"""Layer factors, node speeds and slowdown detection from samples and probes."""

import pytest

from layerpool.planner.cost_model import scale_cost
from layerpool.planner.estimation import Estimator
from layerpool.protocol.measurements import LayerCost, ProbeResult, StageSample
from tests.planner.pools import create_manifest

COST = LayerCost(1.5e-3, 9e-5, 1.5e-8)
LAYER_S = COST.predict_duration_s(32, 22_400)
NODES = ("a", "b", "c", "d")


class Feed:
    """Keeps four equal nodes busy with five layers each. Layer 7 costs 1.5 times as much."""

    def __init__(self):
        self.estimator = Estimator(create_manifest(80))
        self.now_s = 0.0
        self.busy_until_s = dict.fromkeys(NODES, 0.0)
        for node in NODES:
            self.probe_node(node, 1.0)
        self.run(20)

    def probe_node(self, node, sustained_ratio):
        self.estimator.record_probe(self.now_s, node, ProbeResult(0, COST, sustained_ratio))

    def run(self, duration_s, speeds=None, quota_node=None):
        for _ in range(round(duration_s * 10)):
            self.now_s += 0.1
            for index, node in enumerate(NODES):
                samples = []
                while self.busy_until_s[node] < self.now_s:
                    layer_s = LAYER_S / (speeds or {}).get(node, 1.0)
                    layers = range(5 * index, 5 * index + 5)
                    durations_s = [layer_s * (1.5 if layer == 7 else 1) for layer in layers]
                    if node == quota_node and not samples:
                        durations_s[2] += 0.07
                    self.busy_until_s[node] += sum(durations_s)
                    samples.append(StageSample(layers.start, 32, 22_400, durations_s))
                self.estimator.record_samples(self.now_s, node, samples)
            self.estimator.update_scale(self.now_s)

    def get_degraded_nodes(self):
        return [node for node in NODES if self.estimator.nodes[node].is_degraded]

    def probe_until_restored(self, node):
        started_s = self.now_s
        while self.get_degraded_nodes() and self.now_s < started_s + 100:
            self.run(1)
            self.probe_node(node, 1.0)
        return self.now_s - started_s


def test_a_costly_layer_does_not_make_its_node_look_slow():
    estimator = Feed().estimator
    assert estimator.layer_factors[5:10] == pytest.approx([1, 1, 1.5, 1, 1])
    assert estimator.nodes["b"].layer_s == pytest.approx(estimator.nodes["a"].layer_s, rel=0.01)


@pytest.mark.parametrize(
    "fault", [{"speeds": {"c": 0.3}}, {"speeds": {"c": 0.4}}, {"quota_node": "c"}]
)
def test_a_sharp_slowdown_is_detected_in_about_a_second(fault):
    feed = Feed()
    feed.run(1.3, **fault)
    assert feed.get_degraded_nodes() == ["c"]
    assert feed.estimator.nodes["c"].layer_s > 2 * LAYER_S


def test_a_short_dip_and_a_common_slowdown_degrade_no_node():
    feed = Feed()
    feed.run(1, speeds={"c": 0.6})
    feed.run(5)
    feed.run(10, speeds=dict.fromkeys(NODES, 0.3))
    assert feed.get_degraded_nodes() == []
    assert feed.estimator.scale == pytest.approx(1 / 0.3, rel=0.05)


def test_only_probes_restore_a_node_and_a_flapping_node_takes_longer():
    feed = Feed()
    feed.run(2, speeds={"c": 0.3})
    for _ in range(5):
        feed.run(4)
        feed.probe_node("c", 0.3)
    assert feed.get_degraded_nodes() == ["c"]
    assert feed.probe_until_restored("c") < 4
    feed.run(5)
    feed.run(2, speeds={"c": 0.3})
    assert 20 <= feed.probe_until_restored("c") < 25


def test_a_slower_core_without_throttling_becomes_the_normal_speed():
    feed = Feed()
    feed.run(3, speeds={"c": 0.5})
    assert feed.get_degraded_nodes() == ["c"]
    for _ in range(12):
        feed.run(4, speeds={"c": 0.5})
        feed.estimator.record_probe(feed.now_s, "c", ProbeResult(0, scale_cost(COST, 2), 1.0))
    assert feed.get_degraded_nodes() == []
    assert feed.estimator.nodes["c"].layer_s == pytest.approx(2 * LAYER_S, rel=0.02)


def test_probes_raise_a_contradicted_estimate_late_and_without_an_event():
    feed = Feed()
    feed.run(3, speeds={"c": 0.3})
    feed.run(3, speeds={"c": 0.1})
    event_count, layer_durations_s = feed.estimator.event_count, []
    for _ in range(20):
        feed.run(4, speeds={"c": 0.3})
        feed.probe_node("c", 0.3)
        layer_durations_s.append(feed.estimator.nodes["c"].layer_s)
    assert min(layer_durations_s[:12]) > 7 * LAYER_S
    assert layer_durations_s[-1] == pytest.approx(LAYER_S / 0.3)
    assert feed.estimator.event_count == event_count


def test_a_new_division_of_a_stage_time_does_not_change_its_prediction():
    feed = Feed()
    estimator = feed.estimator
    sample = StageSample(0, 32, 22_400, [1.25 * LAYER_S, 0.75 * LAYER_S])
    for _ in range(30):
        estimator.record_samples(feed.now_s, "a", [sample])
    assert estimator.layer_factors[0] == pytest.approx(1.25 / 0.75)
    predicted_s = sum(estimator.layer_factors[:2]) * estimator.nodes["a"].layer_s
    assert predicted_s == pytest.approx(2 * LAYER_S, rel=0.01)
