"""The estimates that a pipeline's next leader inherits."""

from __future__ import annotations

import msgspec

from layerpool.errors import LayerpoolError
from layerpool.planner.estimation.layer_costs import scale_cost
from layerpool.planner.estimation.speeds import Estimator, NodeEstimate

FORMAT_VERSION = 1


class NodeState(msgspec.Struct, frozen=True, array_like=True):
    layer_s: float
    probe_layer_s: float
    healthy_layer_s: float | None
    variance: float
    block_count: int

    def restore_estimate(self, now_s: float, estimate: NodeEstimate) -> None:
        # Its newest probe may be a throttled one, against which later probes would look healthy.
        ratio = self.probe_layer_s / estimate.probe_layer_s
        estimate.reference_cost = scale_cost(estimate.reference_cost, ratio)
        estimate.layer_s, estimate.probe_layer_s = self.layer_s, self.probe_layer_s
        estimate.variance, estimate.block_count = self.variance, self.block_count
        estimate.healthy_layer_s, estimate.degraded_at_s = self.healthy_layer_s, now_s


class PlannerState(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    layer_factors: list[float]
    measured_layers: list[int]
    scale: float
    sampled_duration_s: float
    nodes: dict[str, NodeState]

    def restore_estimator(self, estimator: Estimator) -> None:
        estimator.layer_factors[:] = self.layer_factors
        estimator.measured_layers.update(self.measured_layers)
        estimator.scale = self.scale
        estimator.sampled_duration_s = self.sampled_duration_s


def encode_state(estimator: Estimator, absent_nodes: dict[str, NodeState]) -> bytes:
    nodes = {
        node: NodeState(e.layer_s, e.probe_layer_s, e.healthy_layer_s, e.variance, e.block_count)
        for node, e in estimator.nodes.items()
    }
    state = PlannerState(
        layer_factors=estimator.layer_factors,
        measured_layers=sorted(estimator.measured_layers),
        scale=estimator.scale,
        sampled_duration_s=estimator.sampled_duration_s,
        nodes=absent_nodes | nodes,
    )
    return msgspec.msgpack.encode(state)


def decode_state(data: bytes, layer_count: int) -> PlannerState:
    try:
        state = msgspec.msgpack.decode(data, type=PlannerState)
    except msgspec.DecodeError as error:
        raise LayerpoolError(f"The stored planner state is invalid: {error}") from error
    if (state.format_version, len(state.layer_factors)) != (FORMAT_VERSION, layer_count):
        raise LayerpoolError(
            f"The stored planner state has format_version {state.format_version} and "
            f"{len(state.layer_factors)} layers; expected {FORMAT_VERSION} and {layer_count}"
        )
    return state
