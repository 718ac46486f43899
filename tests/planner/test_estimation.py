"""Layer factors, node speeds and slowdown detection from samples and probes."""

import math

import pytest

from layerpool.planner.estimation.layer_costs import scale_cost
from layerpool.planner.estimation.speeds import Estimator
from layerpool.planner.estimation.state import decode_state, encode_state
from layerpool.protocol.measurements import LayerCost, ProbeResult, StageSample
from tests.planner.pools import create_manifest

pytestmark = pytest.mark.unit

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
    feed.run(1, speeds={"c": 0.5})
    feed.estimator.record_probe(feed.now_s, "c", ProbeResult(0, scale_cost(COST, 2), 1.0))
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
    sample = StageSample(5, 32, 22_400, [1.25 * LAYER_S, 0.75 * LAYER_S])
    for _ in range(30):
        estimator.record_samples(feed.now_s, "b", [sample])
    estimator.update_scale(feed.now_s)
    feed.now_s += 1.5
    estimator.record_samples(feed.now_s, "b", [sample])
    estimator.update_scale(feed.now_s)
    assert estimator.layer_factors[5] == pytest.approx(1.25 / 0.75)
    predicted_s = sum(estimator.layer_factors[5:7]) * estimator.nodes["b"].layer_s
    assert predicted_s == pytest.approx(2 * LAYER_S, rel=0.01)


class KernelFeed:
    """Equal nodes whose kernel is limited by memory on few tokens. Their probes ran from cache."""

    def __init__(self, token_counts, idle_s=0.0):
        self.estimator = Estimator(create_manifest(80))
        self.now_s = 0.0
        self.token_counts = token_counts
        self.slowdowns = {}
        self.quota_nodes = set()
        self._idle_s = idle_s
        self._jobs = {}
        self._probe_ends_s = {}
        for node in token_counts:
            self.estimator.record_probe(0.0, node, ProbeResult(0, COST, 1.0))

    @staticmethod
    def get_true_layer_s(token_count):
        return max(0.004, 0.7 * COST.predict_duration_s(token_count, 700 * token_count))

    def _create_job(self, node, start_s):
        token_count = self.token_counts[node]
        duration_s = 8 * self.get_true_layer_s(token_count) * self.slowdowns.get(node, 1.0)
        if node in self.quota_nodes:  # 30 ms in each period of 100 ms
            duration_s += 0.07 * (duration_s // 0.03)
        sample = StageSample(8, token_count, 700 * token_count, [duration_s / 8] * 8)
        return start_s + self._idle_s + duration_s, sample

    def run(self, duration_s):
        for _ in range(round(duration_s * 10)):
            self.now_s += 0.1
            for node in self.token_counts:
                samples = []
                job = self._jobs.get(node) or self._create_job(node, self.now_s)
                while job[0] < self.now_s:
                    samples.append(job[1])
                    job = self._create_job(node, job[0])
                self._jobs[node] = job
                self.estimator.record_samples(self.now_s, node, samples)
                if self._probe_ends_s.get(node, math.inf) <= self.now_s:
                    del self._probe_ends_s[node]
                    share = 0.3 if node in self.quota_nodes else 1.0
                    self.estimator.record_probe(self.now_s, node, ProbeResult(0, COST, share))
            self.estimator.update_scale(self.now_s)
            for node in self.estimator.select_probe_nodes(self.now_s):
                self._probe_ends_s[node] = self.now_s + 0.49

    def measure_detection_s(self, node):
        start_s = self.now_s
        while not self.estimator.nodes[node].is_degraded and self.now_s < start_s + 20:
            self.run(0.1)
        return self.now_s - start_s


TWO_ROUTES = {"a": 4, "b": 4, "c": 4, "d": 256, "e": 256}


def test_equal_nodes_on_routes_with_different_sizes_get_equal_estimates():
    feed = KernelFeed(TWO_ROUTES)
    feed.run(30)
    estimator = feed.estimator
    layer_s = estimator.nodes["a"].layer_s
    assert estimator.nodes["d"].layer_s == pytest.approx(layer_s, rel=0.01)
    for count in (4, 256):
        predicted_s = estimator.shape.predict_duration_s(count, 700 * count) * estimator.scale
        assert predicted_s * layer_s == pytest.approx(feed.get_true_layer_s(count), rel=0.15)


@pytest.mark.parametrize("names", ["a", "ab", "abcde"])
def test_a_change_of_the_microbatch_size_is_no_slowdown(names):
    feed = KernelFeed(dict.fromkeys(names, 256))
    for token_count in (256, 1, 64, 8, 256, 2):
        feed.token_counts["a"] = token_count
        feed.run(15)
    assert feed.estimator.event_count == 0


@pytest.mark.parametrize(("node", "max_delay_s"), [("a", 1.05), ("d", 1.25)])
def test_a_quota_is_detected_on_either_route(node, max_delay_s):
    """A prompt chunk is reported only at its end, and the detection takes two."""
    feed = KernelFeed(TWO_ROUTES)
    feed.run(30)
    feed.quota_nodes = {node}
    assert feed.measure_detection_s(node) < max_delay_s
    assert feed.estimator.event_count == 1


def test_a_quota_is_detected_from_its_stalls_at_light_load():
    feed = KernelFeed(dict.fromkeys("abcd", 2), idle_s=0.1)
    feed.run(30)
    feed.quota_nodes = {"b"}
    assert feed.measure_detection_s("b") < 1.15
    assert feed.estimator.nodes["b"].slowdown == pytest.approx(1 / 0.3, rel=0.05)


def test_half_speed_for_two_seconds_degrades_no_node():
    feed = Feed()
    feed.run(1, speeds={"c": 0.5})
    feed.probe_node("c", 0.5)
    feed.run(1, speeds={"c": 0.5})
    feed.run(10)
    assert feed.estimator.event_count == 0


@pytest.mark.parametrize(("slowdown", "event_count"), [(1.8, 0), (3.0, 2)])
def test_a_slowdown_that_probes_cannot_see_becomes_the_estimate(slowdown, event_count):
    feed = KernelFeed(dict.fromkeys("abc", 4))
    feed.run(30)
    feed.slowdowns = {"b": slowdown}
    feed.run(300)
    nodes = feed.estimator.nodes
    assert feed.estimator.event_count == event_count
    assert nodes["b"].layer_s == pytest.approx(slowdown * nodes["a"].layer_s, rel=0.05)


def test_nodes_are_compared_at_the_sizes_that_the_pipeline_computes():
    estimator = Estimator(create_manifest(80))
    costs = {"one-thread": LayerCost(0.002, 4e-4, 0.0), "four-threads": LayerCost(0.002, 1e-4, 0.0)}
    for node, cost in costs.items():
        estimator.record_probe(0.0, node, ProbeResult(0, cost, 1.0))
    for step in range(100):
        estimator.record_samples(step / 10, "four-threads", [StageSample(8, 1, 0, [0.0021] * 8)])
        estimator.update_scale(step / 10)
    ratio = estimator.nodes["one-thread"].layer_s / estimator.nodes["four-threads"].layer_s
    assert ratio == pytest.approx(0.0024 / 0.0021)


def test_ticks_of_the_thread_clock_teach_no_layer_factors():
    feed = Feed()
    for step in range(60):
        durations_s = [5 * LAYER_S if index == step % 2 else 1e-9 for index in range(5)]
        feed.estimator.record_samples(feed.now_s, "c", [StageSample(10, 32, 22_400, durations_s)])
    assert feed.estimator.layer_factors[10:15] == [1.0] * 5
    assert feed.get_degraded_nodes() == []


def test_next_leader_keeps_a_throttled_node_degraded_until_its_probes_recover():
    feed = Feed()
    feed.run(2, speeds={"c": 0.3})
    state = decode_state(encode_state(feed.estimator, {}), 80)
    feed.estimator = Estimator(create_manifest(80))
    state.restore_estimator(feed.estimator)
    for node in NODES:
        feed.probe_node(node, 0.3 if node == "c" else 1.0)
        state.nodes[node].restore_estimate(feed.now_s, feed.estimator.nodes[node])
    for _ in range(15):
        feed.run(4, speeds={"c": 0.3})
        feed.probe_node("c", 0.3)
        assert feed.get_degraded_nodes() == ["c"]
    assert feed.probe_until_restored("c") <= 3
    feed.run(20)
    assert feed.estimator.nodes["c"].layer_s == pytest.approx(LAYER_S, rel=0.05)


def test_a_throttled_node_is_probed_rarely_while_its_samples_show_the_quota(monkeypatch):
    feed = KernelFeed(dict.fromkeys("abc", 4))
    feed.run(30)
    feed.quota_nodes = {"b"}
    feed.run(15)
    probe_times_s, record_probe = [], feed.estimator.record_probe

    def record_probe_time(now_s, *arguments):
        probe_times_s.append(now_s)
        record_probe(now_s, *arguments)

    monkeypatch.setattr(feed.estimator, "record_probe", record_probe_time)
    feed.run(64)
    assert 3 <= len(probe_times_s) <= 4
    feed.quota_nodes = set()
    feed.run(8)
    assert not feed.estimator.nodes["b"].is_degraded
    assert feed.estimator.last_event == "b is no longer estimated to be slow"
