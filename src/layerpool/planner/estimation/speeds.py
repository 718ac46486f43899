"""Separates the cost of layers from the speed of nodes, and detects sharp slowdowns.

The planner predicts a duration as `shape(tokens) * layer factors * layer_s * scale`. `layer_s`
belongs to the node: its probe's cost for the pipeline's mix of microbatches, corrected by how its
samples compare with those of other nodes for the same sizes. `shape` and `scale` are common to all
nodes: they absorb the probes' common error and slowdowns of the whole pool, which move nothing.

A slowdown is measured against the node's own history for each size. journal/estimation.md has the
measurements behind the constants.
"""

from __future__ import annotations

import math
from collections import deque
from dataclasses import dataclass, field
from statistics import median, median_low

from layerpool.models.interface import ModelManifest
from layerpool.planner.estimation.batch_sizes import (
    AVERAGE_BLOCK_COUNT,
    BatchMix,
    CostRatio,
    get_size_class,
)
from layerpool.planner.estimation.layer_costs import predict_nominal_duration_s, scale_cost
from layerpool.planner.estimation.layer_factors import LayerFactors
from layerpool.planner.estimation.window import WindowMaximum
from layerpool.protocol.measurements import LayerCost, ProbeResult, StageSample

BLOCK_DURATION_S = 1.0  # wall-clock duration of one term of a long average
RECENT_WINDOW_S = 0.3  # compute time
LOST_TIME_THRESHOLD_S = 0.55  # CUSUM limit; a busy node reaches it in 0.8 s at 30% speed
SEVERE_SLOWDOWN = 2.3
MODERATE_LOST_TIME_THRESHOLD_S = 1.5
"""A node's own copies can halve its speed for seconds. A slowdown that is not severe therefore
needs this much lost time, and a probe that shows it too."""
STALL_WINDOW_S, STALL_THRESHOLD_RATIO = 120.0, 3.0
"""If the typical node has stalled for `s` in this window and then run at its usual speed, as with
steal time, a slowdown needs `STALL_THRESHOLD_RATIO * s` of lost time."""
SUSPECT_LOST_TIME_S = 0.1  # two stalls of a 30% quota; from here on, a probe checks the node
SPEED_TOLERANCE = 1.25  # smaller changes are left to the long average
PROBE_TOLERANCE = 2.0  # single probes on a shared machine differ by up to 1.5
MIN_SLOWDOWN_DEVIATIONS = 6  # of the pool's noise
PROBE_INTERVAL_S = 4.0
MAX_PROBE_INTERVAL_S = 30.0
MIN_HOLD_S = 1.0  # duration of healthy probes before a node is restored
FLAP_HOLD_S = 20.0  # the same after it has flapped once; doubles with each further one
MAX_HOLD_S = 320.0
FLAP_WINDOW_S = 60.0
FULL_SHARE_RATIO = 0.9  # of a core, sustained during a probe
MIN_MEDIAN_NODE_COUNT = 3  # with fewer, one slow node cannot be told from a slow pool


@dataclass
class NodeEstimate:
    """All `*layer_s` values are the time of a typical layer for the nominal microbatch."""

    reference_cost: LayerCost  # at sustained speed, from the probe that `cost_ratios` refer to
    probe_layer_s: float  # of that probe
    probed_at_s: float
    layer_s: float
    cost_ratios: dict[int, CostRatio] = field(default_factory=dict)  # by size class
    block_count: int = 0  # 0 while `layer_s` comes from a probe
    variance: float = 0.0  # of the blocks, relative to their average
    block_started_at_s: float = math.inf
    recent_measured_s: float = 0.0
    recent_expected_s: float = 0.0  # at its healthy speed
    sampled_at_s: float = -math.inf
    lost_s: float = 0.0  # the CUSUM statistic
    excursion_measured_s: float = 0.0  # since `lost_s` was last 0
    excursion_expected_s: float = 0.0
    excursion_stall_s: float = 0.0  # the most that one severely slow report has added to them
    stalls_s: WindowMaximum = field(default_factory=lambda: WindowMaximum(STALL_WINDOW_S))
    probe_slowdown: float = 1.0  # of its last probe against its healthy speed
    is_suspect: bool = False  # its samples or its last probe call for another probe
    healthy_layer_s: float | None = None  # set while the node is degraded
    is_confirmed: bool = True  # a probe showed its last slowdown too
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

    @property
    def slowdown(self) -> float:
        return self.layer_s / (self.healthy_layer_s or self.layer_s)

    @property
    def sustained_layer_s(self) -> float:
        """Of consecutive jobs. One stall of a throttle makes a short job seem much slower."""
        if self.healthy_layer_s is None or not self.is_confirmed:
            return self.layer_s
        return min(self.layer_s, self.healthy_layer_s * self.probe_slowdown * SPEED_TOLERANCE)

    def predict_probe_s(self, sample: StageSample) -> float:
        cost = self.reference_cost
        return max(cost.predict_duration_s(sample.token_count, sample.attended_token_count), 1e-9)

    def is_flapping(self, now_s: float) -> bool:
        return now_s - self.restored_at_s < FLAP_WINDOW_S + self.hold_down_s

    def reset_excursion(self) -> None:
        self.lost_s = self.excursion_measured_s = self.excursion_expected_s = 0.0
        self.excursion_stall_s = 0.0

    def discard_block(self) -> None:
        self.block_started_at_s = math.inf
        for entry in self.cost_ratios.values():
            entry.discard_block()

    def scale_ratios(self, factor: float) -> None:
        self.discard_block()
        for entry in self.cost_ratios.values():
            entry.ratio *= factor


class Estimator:
    def __init__(self, manifest: ModelManifest) -> None:
        self.nodes: dict[str, NodeEstimate] = {}
        self.shape = LayerCost(1.0, 0.0, 0.0)  # the nominal microbatch takes 1
        self.scale = 1.0
        self._layers = LayerFactors(manifest.layer_count)
        self.layer_factors = self._layers.factors
        self.measured_layers = self._layers.measured_layers
        self.event_count = 0  # abrupt changes of an estimate
        self.last_event = ""
        self.sampled_duration_s = 0.0  # wall-clock time during which samples arrived
        self._mix = BatchMix()
        self._probe_shape = self.shape  # the median over the nodes
        self._average_scale = 1.0
        self._common_slowdown = 1.0  # of the whole pool, against the long averages
        self._sampled_at_s = -math.inf
        self._compared_at_s = -math.inf

    def record_probe(self, now_s: float, node: str, result: ProbeResult) -> None:
        sustained_ratio = min(max(result.sustained_ratio, 0.01), 1.0)
        cost = scale_cost(result.cost, 1 / sustained_ratio)
        nominal_s = predict_nominal_duration_s(cost)
        if (estimate := self.nodes.get(node)) is None:
            self.nodes[node] = estimate = NodeEstimate(cost, nominal_s, now_s, nominal_s)
            self._adopt_probe(estimate, cost)
            return
        estimate.probed_at_s = now_s
        was_suspect, estimate.is_suspect = estimate.is_suspect, False
        change = nominal_s / estimate.probe_layer_s
        healthy_s = estimate.layer_s / estimate.slowdown
        expected_s = max(self._convert_cost(estimate.reference_cost), healthy_s)
        estimate.probe_slowdown = self._convert_cost(cost) / expected_s
        if estimate.is_degraded:
            if sustained_ratio < FULL_SHARE_RATIO:
                estimate.throttled_at_s = now_s
            self._record_degraded_probe(now_s, node, cost)
        elif now_s - estimate.sampled_at_s < MAX_PROBE_INTERVAL_S / 2:
            # Where stalls are common, one of them can slow a probe.
            has_stalls = self._get_lost_time_threshold_s() > LOST_TIME_THRESHOLD_S
            if was_suspect and estimate.probe_slowdown > SEVERE_SLOWDOWN and not has_stalls:
                self._degrade_node(now_s, node, self._convert_cost(cost))
                estimate.is_confirmed = True
        elif not 1 / SPEED_TOLERANCE**2 < change < SPEED_TOLERANCE**2:
            estimate.is_suspect = not was_suspect and 1 / PROBE_TOLERANCE < change < PROBE_TOLERANCE
            if not estimate.is_suspect:
                self._adopt_probe(estimate, cost)
                self._record_event(f"{node} has a new speed estimate")

    def record_samples(self, now_s: float, node: str, samples: list[StageSample]) -> None:
        estimate = self.nodes.get(node)
        samples = [sample for sample in samples if sum(sample.layer_durations_s) > 0]
        if estimate is None or not samples:
            return
        if now_s - self._sampled_at_s < 2 * BLOCK_DURATION_S:
            self.sampled_duration_s += now_s - self._sampled_at_s
        self._sampled_at_s = estimate.sampled_at_s = now_s
        if not estimate.is_degraded and estimate.lost_s < SUSPECT_LOST_TIME_S:
            self._learn_layer_factors(estimate, samples[-1])
        measured_s = expected_s = margin_s = 0.0
        for sample in samples:
            self._mix.record_sample(sample)
            size_class = get_size_class(sample.token_count)
            duration_s = sum(sample.layer_durations_s)
            layer_count = duration_s / self._layers.get_typical_layer_s(sample)
            predicted_s = layer_count * estimate.predict_probe_s(sample)
            if baseline := self._find_baseline(estimate, size_class):
                measured_s += duration_s
                expected_s += predicted_s * baseline.ratio
                # The first blocks say little about the mean and the variance.
                margin = max(0.1, 2.5 * estimate.variance**0.5, 1.5 / (baseline.block_count + 2))
                margin_s += predicted_s * baseline.ratio * margin
            if not estimate.is_degraded:
                entry = estimate.cost_ratios.setdefault(size_class, CostRatio())
                entry.block_measured_s += duration_s / self._common_slowdown
                entry.block_predicted_s += predicted_s
                estimate.block_started_at_s = min(estimate.block_started_at_s, now_s)
        if expected_s:
            decay = math.exp(-measured_s / RECENT_WINDOW_S)
            estimate.recent_measured_s = estimate.recent_measured_s * decay + measured_s
            estimate.recent_expected_s = estimate.recent_expected_s * decay + expected_s
            self._detect_slowdown(now_s, node, measured_s, expected_s, margin_s / expected_s)
        # A block stays open while a slowdown is suspected, so that the baseline excludes it.
        duration_s = BLOCK_DURATION_S * (1 if estimate.lost_s < SUSPECT_LOST_TIME_S / 2 else 4)
        if now_s - estimate.block_started_at_s >= duration_s:
            self._close_block(estimate)

    def update_scale(self, now_s: float) -> None:
        """Follow the change that is common to all nodes, and compare the nodes once a block."""
        slowdowns = [
            estimate.recent_measured_s / estimate.recent_expected_s
            for estimate in self.nodes.values()
            if now_s - estimate.sampled_at_s < 2 * BLOCK_DURATION_S
            if estimate.recent_expected_s and not estimate.is_degraded
        ]
        if len(slowdowns) >= MIN_MEDIAN_NODE_COUNT:
            slowdown = median(slowdowns)
            is_small = 1 / SPEED_TOLERANCE < slowdown < SPEED_TOLERANCE
            self._common_slowdown = 1.0 if is_small else slowdown
        if self._sampled_at_s > self._compared_at_s + BLOCK_DURATION_S:
            self._compared_at_s = now_s
            self._mix.close_block([estimate.cost_ratios for estimate in self.nodes.values()])
            self._update_estimates()
        if self._mix.typical_ratios:  # otherwise it may be the previous leader's
            self.scale = self._average_scale * self._common_slowdown

    def get_noise(self) -> float:
        """Return the typical relative standard deviation of a node's speed."""
        variances = [
            estimate.variance for estimate in self.nodes.values() if estimate.block_count > 2
        ]
        return math.sqrt(median(variances)) if variances else 0.0

    def select_probe_nodes(self, now_s: float) -> tuple[str, ...]:
        """Return the suspect, the degraded and the idle nodes whose probe is due."""
        selected = []
        for node, estimate in self.nodes.items():
            last_s = max(estimate.probed_at_s, estimate.probe_requested_at_s)
            if estimate.is_degraded:
                interval_s = max(PROBE_INTERVAL_S, (now_s - estimate.degraded_at_s) / 60)
                if estimate.healthy_since_s is not None and estimate.hold_down_s == MIN_HOLD_S:
                    interval_s = MIN_HOLD_S
            elif estimate.is_suspect:
                interval_s = PROBE_INTERVAL_S
            else:
                last_s, interval_s = max(last_s, estimate.sampled_at_s), MAX_PROBE_INTERVAL_S
            if now_s - last_s >= min(interval_s, MAX_PROBE_INTERVAL_S):
                estimate.probe_requested_at_s = now_s
                if not self._is_probe_redundant(now_s, estimate):
                    selected.append(node)
        return tuple(selected)

    def _is_probe_redundant(self, now_s: float, estimate: NodeEstimate) -> bool:
        """Return whether samples show that a slowdown lasts.

        A probe uses up the node's CPU quota.
        """
        max_healthy_s = SPEED_TOLERANCE * self._common_slowdown * estimate.recent_expected_s
        return (
            estimate.is_degraded
            and len(estimate.degraded_probes) > 1
            and estimate.healthy_since_s is None
            and now_s - estimate.probed_at_s < MAX_PROBE_INTERVAL_S / 2
            and now_s - estimate.sampled_at_s < 2 * BLOCK_DURATION_S
            and estimate.recent_measured_s > max_healthy_s
        )

    def _record_event(self, description: str) -> None:
        self.event_count += 1
        self.last_event = description

    # The healthy speed.

    def _adopt_probe(self, estimate: NodeEstimate, cost: LayerCost) -> None:
        """Discard what samples have said about the node."""
        estimate.reference_cost, estimate.probe_layer_s = cost, predict_nominal_duration_s(cost)
        estimate.discard_block()
        estimate.cost_ratios, estimate.block_count = {}, 0
        costs = [other.reference_cost for other in self.nodes.values()]
        shapes = [_normalize_cost(cost) for cost in costs]
        self._probe_shape = _normalize_cost(
            LayerCost(
                max(median(shape.batch_s for shape in shapes), 0.01),
                max(median(shape.token_s for shape in shapes), 0.0),
                max(median(shape.context_s for shape in shapes), 0.0),
                median(shape.expert_s for shape in shapes),
                cost.active_expert_ratio,
            )
        )
        self._update_estimates()

    def _convert_cost(self, cost: LayerCost) -> float:
        """Return the `layer_s` with which the common shape takes as long as `cost` for the mix."""
        if typical_s := self._mix.predict_duration_s(self._probe_shape):
            return self._mix.predict_duration_s(cost) / typical_s
        return predict_nominal_duration_s(cost)

    def _update_estimates(self) -> None:
        cost = self._mix.correct_cost(self._probe_shape)
        self.shape, self._average_scale = _normalize_cost(cost), predict_nominal_duration_s(cost)
        for estimate in self.nodes.values():
            ratio = self._mix.get_relative_ratio(estimate.cost_ratios)
            own_count = max(
                (ratio_estimate.block_count for ratio_estimate in estimate.cost_ratios.values()),
                default=0,
            )
            if estimate.is_degraded or (ratio is None and estimate.block_count):
                continue
            layer_s = self._convert_cost(estimate.reference_cost) * (ratio or 1.0)
            # The previous leader's average has terms that `cost_ratios` lacks.
            is_inherited = own_count < min(estimate.block_count / 2, 15)
            estimate.layer_s += (layer_s - estimate.layer_s) * (0.05 if is_inherited else 1.0)

    def _close_block(self, estimate: NodeEstimate) -> None:
        entries = list(estimate.cost_ratios.values())
        weights = [entry.block_predicted_s for entry in entries]
        deviations = [entry.close_block() for entry in entries]
        deviation = sum(
            deviation * weight for deviation, weight in zip(deviations, weights, strict=True)
        ) / sum(weights)
        estimate.block_started_at_s = math.inf
        estimate.block_count = min(estimate.block_count + 1, AVERAGE_BLOCK_COUNT)
        if estimate.block_count > 1:
            squared = min(deviation**2, 0.1)
            estimate.variance += (squared - estimate.variance) / (estimate.block_count - 1)

    def _learn_layer_factors(self, estimate: NodeEstimate, sample: StageSample) -> None:
        predicted_s = estimate.predict_probe_s(sample) * self.scale
        if (change := self._layers.record_sample(sample, predicted_s)) != 1:
            estimate.scale_ratios(change)  # factors divide a stage's time anew, and add none

    # Slowdowns.

    def _find_baseline(self, estimate: NodeEstimate, size_class: int) -> CostRatio | None:
        """Return the node's average for this size, or else a guess with a `block_count` of 0."""
        ratios = estimate.cost_ratios
        if (entry := ratios.get(size_class)) and entry.block_count:
            return entry
        relative_ratio = self._mix.get_relative_ratio(ratios)
        if relative_ratio and size_class in self._mix.typical_ratios:
            return CostRatio(relative_ratio * self._mix.typical_ratios[size_class])
        neighbours = filter(None, (ratios.get(size_class + step) for step in (-1, 1)))
        return next((CostRatio(entry.ratio) for entry in neighbours if entry.block_count), None)

    def _get_lost_time_threshold_s(self) -> float:
        stalls_s = [
            estimate.stalls_s.value for estimate in self.nodes.values() if estimate.block_count
        ]
        return max(LOST_TIME_THRESHOLD_S, STALL_THRESHOLD_RATIO * median_low(stalls_s or [0.0]))

    def _detect_slowdown(
        self, now_s: float, node: str, measured_s: float, expected_s: float, margin: float
    ) -> None:
        estimate = self.nodes[node]
        expected_s *= self._common_slowdown * estimate.slowdown
        if estimate.is_degraded:
            margin = SPEED_TOLERANCE - 1
        # One stall, such as a page fault, must not reach the threshold, unless the job was long.
        max_excess_s = max(0.6 * LOST_TIME_THRESHOLD_S, 2.5 * expected_s)
        estimate.lost_s += min(measured_s - expected_s * (1 + margin), max_excess_s)
        if estimate.lost_s <= 0:
            estimate.stalls_s.record_value(now_s, estimate.excursion_stall_s)
            estimate.reset_excursion()
            return
        estimate.excursion_measured_s += measured_s
        estimate.excursion_expected_s += expected_s
        estimate.is_suspect |= estimate.lost_s >= SUSPECT_LOST_TIME_S
        if measured_s > SEVERE_SLOWDOWN * expected_s:
            estimate.excursion_stall_s = max(estimate.excursion_stall_s, measured_s - expected_s)
        if estimate.lost_s < self._get_lost_time_threshold_s():
            return
        change = estimate.excursion_measured_s / estimate.excursion_expected_s
        self.update_scale(now_s)
        recent_slowdown = estimate.recent_measured_s / estimate.recent_expected_s
        recent_change = recent_slowdown / self._common_slowdown / estimate.slowdown
        min_change = max(SPEED_TOLERANCE, 1 + MIN_SLOWDOWN_DEVIATIONS * self.get_noise())
        is_severe = max(change, recent_change) >= SEVERE_SLOWDOWN
        if not is_severe and estimate.lost_s < MODERATE_LOST_TIME_THRESHOLD_S:
            return
        estimate.reset_excursion()
        is_probed = is_severe or estimate.probe_slowdown >= SPEED_TOLERANCE
        if min(change, recent_change) < min_change or not is_probed:
            return
        if estimate.is_degraded:
            estimate.overestimated_at_s = now_s
        elif not estimate.is_confirmed and estimate.is_flapping(now_s):
            # Probes cannot see this slowdown, such as shared memory bandwidth, and would end it
            # again and again. The long average follows it instead, from fewer terms.
            estimate.restored_at_s = now_s
            for entry in estimate.cost_ratios.values():
                entry.block_count = min(entry.block_count, 3)
            estimate.block_count = min(estimate.block_count, 3)
            return
        else:
            estimate.is_confirmed = False
        self._degrade_node(now_s, node, estimate.layer_s * max(change, recent_change))

    def _degrade_node(self, now_s: float, node: str, layer_s: float) -> None:
        estimate = self.nodes[node]
        if estimate.healthy_layer_s is None:
            estimate.healthy_layer_s = estimate.layer_s
            backoff_s = min(max(FLAP_HOLD_S, 2 * estimate.hold_down_s), MAX_HOLD_S)
            estimate.hold_down_s = backoff_s if estimate.is_flapping(now_s) else MIN_HOLD_S
        estimate.layer_s = layer_s
        estimate.degraded_at_s = estimate.probe_requested_at_s = now_s
        estimate.healthy_since_s = None
        estimate.degraded_probes.clear()
        estimate.reset_excursion()
        estimate.discard_block()
        self._record_event(
            f"{node} slowed to an estimated {1 / estimate.slowdown:.0%} of its speed"
        )

    def _record_degraded_probe(self, now_s: float, node: str, cost: LayerCost) -> None:
        """Update the estimate of a degraded node from a probe.

        Only probes raise the estimate: a throttled node runs short bursts at full speed.
        """
        estimate, layer_s = self.nodes[node], self._convert_cost(cost)
        full_share_s = now_s - max(estimate.throttled_at_s, estimate.degraded_at_s)
        if full_share_s > MAX_PROBE_INTERVAL_S + estimate.hold_down_s:
            # It has a whole core and does not stall, so the core itself has become slower.
            self._restore_node(now_s, node, "has a new speed estimate")
            self._adopt_probe(estimate, cost)
        elif estimate.probe_slowdown > max(SPEED_TOLERANCE, 1 + 2 * math.sqrt(estimate.variance)):
            estimate.healthy_since_s, estimate.is_confirmed = None, True
            estimate.degraded_probes.append(layer_s)
            slowest_s, fastest_s = max(estimate.degraded_probes), min(estimate.degraded_probes)
            # An owner spends part of its share on I/O, so a node without layers probes faster.
            may_raise = now_s - estimate.overestimated_at_s > FLAP_WINDOW_S
            is_faster = may_raise and slowest_s * SPEED_TOLERANCE < estimate.layer_s
            is_slower = fastest_s > estimate.layer_s * SPEED_TOLERANCE
            if len(estimate.degraded_probes) > 1 and (is_faster or is_slower):
                estimate.layer_s = slowest_s  # no event, which would abandon running transfers
        elif estimate.healthy_since_s is None:
            estimate.healthy_since_s = now_s
        elif now_s - estimate.healthy_since_s >= estimate.hold_down_s:
            self._restore_node(now_s, node, "is no longer estimated to be slow")

    def _restore_node(self, now_s: float, node: str, description: str) -> None:
        estimate = self.nodes[node]
        estimate.layer_s, estimate.healthy_layer_s = estimate.layer_s / estimate.slowdown, None
        estimate.restored_at_s = now_s
        estimate.sampled_at_s = -math.inf
        estimate.recent_measured_s = estimate.recent_expected_s = 0.0
        estimate.is_suspect = False
        estimate.reset_excursion()
        self._record_event(f"{node} {description}")


def _normalize_cost(cost: LayerCost) -> LayerCost:
    return scale_cost(cost, 1 / predict_nominal_duration_s(cost))
