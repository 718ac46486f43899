"""Separates the cost of layers from the speed of nodes, and detects sharp slowdowns.

A sample's duration is modelled as `shape(tokens) * layer factors * layer_s * scale`. `layer_s`
belongs to the node. `scale` is common to all nodes: it absorbs errors of the shape and slowdowns
of the whole pool, which therefore move nothing.
"""

from __future__ import annotations

import math
from collections import deque
from dataclasses import dataclass, field
from statistics import median, median_low

from layerpool.models.interface import ModelManifest
from layerpool.planner.cost_model import predict_nominal_duration_s, scale_cost
from layerpool.protocol.measurements import LayerCost, ProbeResult, StageSample

LOST_TIME_THRESHOLD_S = 0.55  # CUSUM limit; reached in 0.8 s at 30% speed, 1 s at 40%
MIN_SLOWDOWN = 1.25  # smaller changes are left to the long average
MIN_SLOWDOWN_DEVIATIONS = 6  # the same, in standard deviations of the pool's noise
DEGRADED_MARGIN = 1.2  # a throttled node also stalls, which its mean speed does not show
RECENT_WINDOW_S = 0.3  # compute time
BLOCK_DURATION_S = 1.0  # wall-clock time that one term of the long average covers
AVERAGE_BLOCK_COUNT = 90
PROBE_INTERVAL_S = 4.0
MAX_PROBE_INTERVAL_S = 30.0
MIN_HOLD_S = 1.0  # duration of healthy probes before a node is restored
FLAP_HOLD_S = 20.0  # the same after it has flapped once; doubles with each further one
MAX_HOLD_S = 320.0
FLAP_WINDOW_S = 60.0
FULL_SHARE_RATIO = 0.9  # of a core, sustained during a probe
NEW_NORMAL_DELAY_S = 30.0  # a degraded node with a full share for this long keeps its new speed
FACTOR_SAMPLE_COUNT = 15
FACTOR_TOLERANCE = 0.06
MIN_SCALE_NODE_COUNT = 3


@dataclass
class NodeEstimate:
    """All `*layer_s` values are the time of a typical layer for the nominal microbatch."""

    probe_cost: LayerCost
    probe_layer_s: float
    probed_at_s: float
    layer_s: float
    block_count: int = 0  # terms in `layer_s`; 0 while it comes from a probe
    variance: float = 0.0  # of the blocks, relative to `layer_s`
    block_started_at_s: float = 0.0
    block_measured_s: float = 0.0
    block_work: float = 0.0
    recent_measured_s: float = 0.0
    recent_work: float = 0.0
    sampled_at_s: float = -math.inf
    lost_s: float = 0.0  # the CUSUM statistic
    excursion_measured_s: float = 0.0  # since `lost_s` was last 0
    excursion_work: float = 0.0
    healthy_layer_s: float | None = None  # set while the node is degraded
    degraded_at_s: float = 0.0
    throttled_at_s: float = -math.inf  # of the last probe without a full share
    overestimated_at_s: float = -math.inf  # when samples last contradicted a degraded estimate
    healthy_since_s: float | None = None
    restored_at_s: float = -math.inf
    hold_down_s: float = MIN_HOLD_S
    probe_requested_at_s: float = -math.inf
    degraded_probes: deque[float] = field(default_factory=lambda: deque(maxlen=2))

    @property
    def is_degraded(self) -> bool:
        return self.healthy_layer_s is not None

    def reset_excursion(self) -> None:
        self.lost_s = self.excursion_measured_s = self.excursion_work = 0.0

    def reset_block(self) -> None:
        self.block_measured_s = self.block_work = 0.0


class Estimator:
    def __init__(self, manifest: ModelManifest) -> None:
        self.nodes: dict[str, NodeEstimate] = {}
        self.shape = LayerCost(1.0, 0.0, 0.0)  # the nominal microbatch takes 1
        self.scale = 1.0
        self.layer_factors = [1.0] * manifest.layer_count
        self.measured_layers: set[int] = set()
        self.event_count = 0  # abrupt changes of an estimate
        self.last_event = ""
        self.sampled_duration_s = 0.0  # wall-clock time during which samples arrived
        self._factor_samples: list[list[float]] = [[] for _ in manifest.layers]
        self._sampled_at_s = -math.inf
        self._normalized_at_s = -math.inf

    def record_probe(self, now_s: float, node: str, result: ProbeResult) -> None:
        sustained_ratio = min(max(result.sustained_ratio, 0.01), 1.0)
        layer_s = predict_nominal_duration_s(result.cost) / sustained_ratio
        estimate = self.nodes.setdefault(node, NodeEstimate(result.cost, layer_s, now_s, layer_s))
        estimate.probe_cost, estimate.probed_at_s = result.cost, now_s
        if estimate.is_degraded and sustained_ratio < FULL_SHARE_RATIO:
            estimate.throttled_at_s = now_s
        full_share_s = now_s - max(estimate.throttled_at_s, estimate.degraded_at_s)
        if estimate.is_degraded and full_share_s > NEW_NORMAL_DELAY_S + estimate.hold_down_s:
            # It has a whole core and does not stall, so the core itself has become slower.
            estimate.probe_layer_s = layer_s
            estimate.block_count = 0
            self._restore_node(now_s, node, layer_s, "measured a new speed")
        elif estimate.is_degraded:
            self._record_degraded_probe(now_s, node, layer_s)
        elif now_s - estimate.sampled_at_s > MAX_PROBE_INTERVAL_S / 2:
            change = layer_s / estimate.probe_layer_s
            if not 1 / 1.5 < change < 1.5:
                estimate.layer_s = estimate.probe_layer_s = layer_s
                estimate.block_count = 0
                self._record_event(f"{node} measured a new speed")
        self._update_shape()

    def record_samples(self, now_s: float, node: str, samples: list[StageSample]) -> None:
        estimate = self.nodes.get(node)
        if estimate is None or not samples:
            return
        if now_s - self._sampled_at_s < 2 * BLOCK_DURATION_S:
            self.sampled_duration_s += now_s - self._sampled_at_s
        self._sampled_at_s = now_s
        if not estimate.is_degraded and estimate.lost_s < LOST_TIME_THRESHOLD_S / 10:
            self._learn_layer_factors(estimate, samples[-1])
        measured_s = work = 0.0
        for sample in samples:
            end_layer = sample.start_layer + len(sample.layer_durations_s)
            measured_s += sum(sample.layer_durations_s)
            work += sum(self.layer_factors[sample.start_layer : end_layer]) * (
                self.shape.predict_duration_s(sample.token_count, sample.attended_token_count)
            )
        if measured_s <= 0 or work <= 0:
            return
        decay = math.exp(-measured_s / RECENT_WINDOW_S)
        estimate.recent_measured_s = estimate.recent_measured_s * decay + measured_s
        estimate.recent_work = estimate.recent_work * decay + work
        estimate.sampled_at_s = now_s
        if estimate.block_count or estimate.is_degraded:
            self._detect_slowdown(now_s, node, measured_s, work * self.scale)
        if not estimate.is_degraded:
            self._update_average(now_s, estimate, measured_s, work * self.scale)

    def update_scale(self, now_s: float) -> None:
        """Follow the change that is common to the nodes that have recent samples."""
        active = [
            estimate
            for estimate in self.nodes.values()
            if now_s - estimate.sampled_at_s < 2 * BLOCK_DURATION_S and not estimate.is_degraded
        ]
        if len(active) < MIN_SCALE_NODE_COUNT:
            return
        if now_s - self._normalized_at_s >= BLOCK_DURATION_S:
            # Only the product of `scale` and `layer_s` is observed. The probes fix the split.
            self._normalized_at_s = now_s
            drift = median(estimate.layer_s / estimate.probe_layer_s for estimate in active)
            for estimate in active:
                estimate.layer_s /= drift
        self.scale = median(e.recent_measured_s / e.recent_work / e.layer_s for e in active)

    def get_noise(self) -> float:
        """Return the typical relative standard deviation of a node's speed."""
        variances = [e.variance for e in self.nodes.values() if e.block_count > 2]
        return math.sqrt(median(variances)) if variances else 0.0

    def select_probe_nodes(self, now_s: float) -> tuple[str, ...]:
        """Return the degraded nodes and the nodes without samples whose probe is due."""
        selected = []
        for node, estimate in self.nodes.items():
            last_s = max(estimate.probed_at_s, estimate.probe_requested_at_s)
            if not estimate.is_degraded:
                last_s, interval_s = max(last_s, estimate.sampled_at_s), MAX_PROBE_INTERVAL_S
            elif estimate.healthy_since_s is not None and estimate.hold_down_s == MIN_HOLD_S:
                interval_s = MIN_HOLD_S
            else:
                interval_s = max(PROBE_INTERVAL_S, (now_s - estimate.degraded_at_s) / 60)
            if now_s - last_s >= min(interval_s, MAX_PROBE_INTERVAL_S):
                estimate.probe_requested_at_s = now_s
                selected.append(node)
        return tuple(selected)

    def _record_event(self, description: str) -> None:
        self.event_count += 1
        self.last_event = description

    def _update_shape(self) -> None:
        costs = [estimate.probe_cost for estimate in self.nodes.values()]
        shapes = [scale_cost(cost, 1 / predict_nominal_duration_s(cost)) for cost in costs]
        shape = LayerCost(
            max(median(shape.batch_s for shape in shapes), 0.01),
            max(median(shape.token_s for shape in shapes), 0.0),
            max(median(shape.context_s for shape in shapes), 0.0),
        )
        self.shape = scale_cost(shape, 1 / predict_nominal_duration_s(shape))

    def _learn_layer_factors(self, estimate: NodeEstimate, sample: StageSample) -> None:
        durations_s = sample.layer_durations_s
        if len(durations_s) > 1:
            typical_s = median_low(durations_s)
        elif sample.start_layer in (0, len(self.layer_factors) - 1):
            # Without a second layer to compare with, the probe prices embedding and sampling.
            if sample.start_layer in self.measured_layers:
                return
            work = self.shape.predict_duration_s(sample.token_count, sample.attended_token_count)
            typical_s = work * estimate.probe_layer_s * self.scale
        else:
            return
        if typical_s <= 0:
            return
        for layer, duration_s in enumerate(durations_s, sample.start_layer):
            ratios = self._factor_samples[layer]
            ratios.append(duration_s / typical_s)
            if len(ratios) < FACTOR_SAMPLE_COUNT // (1 if layer in self.measured_layers else 3):
                continue
            factor = max(median(ratios), 0.05 if len(durations_s) > 1 else 1.0)
            ratios.clear()
            if abs(factor - 1) < FACTOR_TOLERANCE:
                factor = 1.0
            if abs(factor / self.layer_factors[layer] - 1) > FACTOR_TOLERANCE / 2:
                stage = slice(sample.start_layer, sample.start_layer + len(durations_s))
                previous_sum = sum(self.layer_factors[stage])
                self.layer_factors[layer] = factor
                if layer in self.measured_layers:  # ratios divide the stage's time, and add none
                    estimate.layer_s *= previous_sum / sum(self.layer_factors[stage])
                else:  # the average included the factor
                    estimate.block_count = 0
                    estimate.reset_block()
            self.measured_layers.add(layer)

    def _update_average(
        self, now_s: float, estimate: NodeEstimate, measured_s: float, work: float
    ) -> None:
        if estimate.block_work == 0:
            estimate.block_started_at_s = now_s
        estimate.block_measured_s += measured_s
        estimate.block_work += work
        # A block stays open while a slowdown is suspected, so that the baseline excludes it.
        duration_s = BLOCK_DURATION_S * (1 if estimate.lost_s < LOST_TIME_THRESHOLD_S / 10 else 4)
        if now_s - estimate.block_started_at_s < duration_s:
            return
        deviation = estimate.block_measured_s / estimate.block_work / estimate.layer_s - 1
        estimate.reset_block()
        estimate.block_count = min(estimate.block_count + 1, AVERAGE_BLOCK_COUNT)
        if estimate.block_count > 1:
            squared = min(deviation**2, 0.1)
            estimate.variance += (squared - estimate.variance) / (estimate.block_count - 1)
            deviation = min(deviation, 1.0)
        estimate.layer_s *= 1 + deviation / estimate.block_count

    def _detect_slowdown(self, now_s: float, node: str, measured_s: float, work: float) -> None:
        estimate = self.nodes[node]
        # The first blocks say little about the mean and the variance.
        margin = max(0.1, 2.5 * math.sqrt(estimate.variance), 1.5 / (estimate.block_count + 2))
        if estimate.is_degraded:
            margin = DEGRADED_MARGIN - 1
        excess_s = measured_s - work * estimate.layer_s * (1 + margin)
        # One long stall, such as a page fault, must not reach the threshold alone.
        estimate.lost_s += min(excess_s, 0.6 * LOST_TIME_THRESHOLD_S)
        if estimate.lost_s <= 0:
            estimate.reset_excursion()
            return
        estimate.excursion_measured_s += measured_s
        estimate.excursion_work += work
        if estimate.lost_s < LOST_TIME_THRESHOLD_S:
            return
        layer_s = estimate.excursion_measured_s / estimate.excursion_work
        estimate.reset_excursion()
        self.update_scale(now_s)
        recent_layer_s = estimate.recent_measured_s / estimate.recent_work / self.scale
        min_slowdown = max(MIN_SLOWDOWN, 1 + MIN_SLOWDOWN_DEVIATIONS * self.get_noise())
        if min(layer_s, recent_layer_s) < min_slowdown * estimate.layer_s:
            return
        if estimate.healthy_layer_s is None:
            estimate.healthy_layer_s = estimate.layer_s
            is_flapping = now_s - estimate.restored_at_s < FLAP_WINDOW_S + estimate.hold_down_s
            backoff_s = min(max(FLAP_HOLD_S, 2 * estimate.hold_down_s), MAX_HOLD_S)
            estimate.hold_down_s = backoff_s if is_flapping else MIN_HOLD_S
        else:
            estimate.overestimated_at_s = now_s
        estimate.layer_s = max(layer_s, recent_layer_s)
        estimate.degraded_at_s = estimate.probe_requested_at_s = now_s
        estimate.healthy_since_s = None
        estimate.degraded_probes.clear()
        estimate.reset_block()
        speed = estimate.healthy_layer_s / estimate.layer_s
        self._record_event(f"{node} slowed to {speed:.0%} of its speed")

    def _record_degraded_probe(self, now_s: float, node: str, probe_layer_s: float) -> None:
        """Only probes raise the estimate: a throttled node runs short bursts at full speed."""
        estimate = self.nodes[node]
        assert estimate.healthy_layer_s is not None
        expected_s = max(estimate.probe_layer_s, estimate.healthy_layer_s)
        if probe_layer_s > expected_s * max(1.2, 1 + 2 * math.sqrt(estimate.variance)):
            estimate.healthy_since_s = None
            estimate.degraded_probes.append(probe_layer_s)
            slowest_s, fastest_s = max(estimate.degraded_probes), min(estimate.degraded_probes)
            # An owner spends part of its share on I/O, so a node without layers probes faster.
            may_raise = now_s - estimate.overestimated_at_s > FLAP_WINDOW_S
            is_faster = may_raise and slowest_s * DEGRADED_MARGIN < estimate.layer_s
            is_slower = fastest_s > estimate.layer_s * DEGRADED_MARGIN
            if len(estimate.degraded_probes) > 1 and (is_faster or is_slower):
                estimate.layer_s = slowest_s  # no event, which would abandon running transfers
        elif estimate.healthy_since_s is None:
            estimate.healthy_since_s = now_s
        elif now_s - estimate.healthy_since_s >= estimate.hold_down_s:
            self._restore_node(now_s, node, estimate.healthy_layer_s, "recovered its speed")

    def _restore_node(self, now_s: float, node: str, layer_s: float, description: str) -> None:
        estimate = self.nodes[node]
        estimate.layer_s, estimate.healthy_layer_s = layer_s, None
        estimate.restored_at_s = now_s
        estimate.sampled_at_s = -math.inf
        estimate.recent_measured_s = estimate.recent_work = 0.0
        estimate.reset_excursion()
        self._record_event(f"{node} {description}")
