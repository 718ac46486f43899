"""A log of the true state of a simulated pool, for each second. See docs/simulation.md."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from itertools import groupby

import numpy as np

from layerpool.protocol.plans import Stage
from layerpool.protocol.status import NodeStatus, PipelineStatus, PoolStatus
from layerpool.simulation.pool import SimulatedPool


class DiagnosticLog:
    def __init__(self, pool: SimulatedPool) -> None:
        self._pool = pool
        self._lines: list[tuple[float, str]] = []
        self._sampled_s = 0.0
        self._token_count = 0
        self._counters: dict[str, list[float]] = {}
        self._epochs: dict[int, int] = {}  # by pipeline

    def record_line(self, text: str) -> None:
        self._lines.append((self._pool.world.clock.now_s, text))

    def format_lines(self, start_s: float) -> Iterator[str]:
        return (f"{time_s - start_s:8.2f} {text}\n" for time_s, text in self._lines)

    def record_status(self, status: PoolStatus, token_count: int) -> None:
        now_s = self._pool.world.clock.now_s
        if (elapsed_s := now_s - self._sampled_s) < 1:
            return
        rate = (token_count - self._token_count) / elapsed_s
        self._sampled_s, self._token_count = now_s, token_count
        for pipeline in status.pipelines:
            self._record_pipeline(pipeline, rate)
        start_layers = {
            stage.node: (pipeline.pipeline_id, route_index, stage.start_layer)
            for pipeline in status.pipelines
            for route_index, stages in ((1, pipeline.prompt_stages), (0, pipeline.stages))
            for stage in reversed(stages)
        }
        for node in sorted(status.nodes, key=lambda node: start_layers.get(node.name, (np.inf,))):
            if node.name in self._pool.workers:
                self._record_node(node, elapsed_s)

    def _record_pipeline(self, pipeline: PipelineStatus, tokens_per_s: float) -> None:
        load = pipeline.load
        self.record_line(
            f"pool {tokens_per_s:4.0f} tokens/s; pipeline {pipeline.pipeline_id} {load.state} "
            f"epoch {pipeline.epoch} running {load.running_count} waiting {load.waiting_count} "
            f"predicted_gap {load.predicted_gap_s:.2f} "
            f"cache {load.cache_token_count}/{load.cache_token_capacity} "
            f"pending_layers {pipeline.pending_layer_count} preempted {pipeline.preemption_count}"
        )
        if self._epochs.get(pipeline.pipeline_id) != pipeline.epoch:
            self._epochs[pipeline.pipeline_id] = pipeline.epoch
            reason = pipeline.cutovers[-1].reason if pipeline.cutovers else ""
            self.record_line(f"plan epoch {pipeline.epoch}: {reason}")
            self.record_line(f"plan decode {_format_stages(pipeline.stages)}")
            self.record_line(f"plan prompt {_format_stages(pipeline.prompt_stages)}")

    def _record_node(self, status: NodeStatus, elapsed_s: float) -> None:
        pool, name = self._pool, status.name
        outgoing, incoming = pool.world.network.links[name]
        counters = [
            pool.processors[name].busy_s,
            outgoing.transmitted_bytes,
            incoming.transmitted_bytes,
        ]
        increases = np.subtract(counters, self._counters.get(name, counters))
        self._counters[name] = counters
        busy, sent, received = increases / elapsed_s / [1, *[outgoing.bytes_per_s] * 2]
        node = pool.workers[name].node
        holdings = list(node.holdings.values()) if node else []
        ready_layers = {*status.owned_layers, *status.standby_layers}
        groups = {
            "owned": status.owned_layers,
            "warm": status.standby_layers,
            "pending": [holding.layer for holding in holdings if holding.layer not in ready_layers],
            "cache_only": [holding.layer for holding in holdings if not holding.has_weights],
            "weights_only": [holding.layer for holding in holdings if not holding.has_cache],
        }
        parts = [
            f"node {name} {status.state}{' degraded' * status.is_degraded}",
            f"speed {status.speed or 0:.2f} busy {busy:4.0%} out {sent:4.0%} in {received:4.0%}",
            f"link {status.link_bytes_per_s / outgoing.bytes_per_s:4.0%}",
            f"memory {status.memory_used_bytes / max(status.memory_limit_bytes, 1):4.0%}",
            *(f"{key} {_format_layers(layers)}" for key, layers in groups.items() if layers),
            *(
                f"[{transfer.kind} {transfer.layer} from {transfer.source} "
                f"{transfer.completed_bytes / transfer.total_bytes:.0%}]"
                for transfer in status.transfers
                if transfer.total_bytes
            ),
        ]
        self.record_line(" ".join(parts))


def _format_stages(stages: Iterable[Stage]) -> str:
    return " ".join(f"{stage.node}:{_format_layers(stage.layers)}" for stage in stages) or "-"


def _format_layers(layers: Iterable[int]) -> str:
    """Return inclusive ranges, such as `3-5,9`."""
    runs = groupby(enumerate(sorted(layers)), lambda item: item[1] - item[0])
    ranges = ([layer for _, layer in run] for _, run in runs)
    return ",".join(
        f"{layer_range[0]}-{layer_range[-1]}" if len(layer_range) > 1 else str(layer_range[0])
        for layer_range in ranges
    )
