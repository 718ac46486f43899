"""The estimates that a pipeline's next leader inherits."""

from __future__ import annotations

import msgspec

from layerpool.errors import LayerpoolError

FORMAT_VERSION = 1


class NodeState(msgspec.Struct, frozen=True, array_like=True):
    layer_s: float
    probe_layer_s: float
    healthy_layer_s: float | None
    variance: float
    block_count: int


class PlannerState(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    order: list[str]
    layer_factors: list[float]
    measured_layers: list[int]
    scale: float
    sampled_duration_s: float
    nodes: dict[str, NodeState]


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
