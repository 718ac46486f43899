"""The plan for a replay, after every copy of some layer's cache is lost. See journal/replay.md.

A replay recomputes all layers up to the last lost one, so their owners need only the weights. The
later layers need their cache, and compute only the resumed streams. So few nodes take those, and
all others share the replayed layers.
"""

from __future__ import annotations

import random
from collections import defaultdict
from collections.abc import Generator
from dataclasses import replace

import numpy as np

from layerpool.planner.evaluation import sum_prefixes
from layerpool.planner.interface import PipelineView
from layerpool.planner.memory import get_layer_bytes
from layerpool.planner.partition import StageTable, minimize_sum
from layerpool.planner.plan_batch import BoolArray, FloatArray, Routes, Stages
from layerpool.planner.positions import arrange_by_replicas, arrange_by_routes
from layerpool.planner.snapshot import DEFAULT_LINK_BYTES_PER_S, Snapshot

COPY_COUNTS = (0.0, 0.3, 0.6, 1.05, 2.1, 3.15, 4.2, 6.3)  # limits on the layers that a node gets
MUTATION_COUNT, MUTATIONS_PER_STEP = 160, 8  # of the node order, for each limit
BALANCE_EXPONENT = 6  # makes the sum over the stages follow the slowest ones
UPLOAD_PRICE = 0.3  # of a copy from one source; a stage of the mean duration costs 1
VIOLATION_PRICE = 1e9
MAX_DECODE_GAP_S = 1.2  # for the resumed streams on a stage past the replayed layers
MIN_DECODE_WEIGHT = 0.2
RESUME_RATIO = 0.3  # of the replayed tokens: those of the shorter half of the streams
MIN_REPLAY_RATIO = 0.02  # of the cache; the usual searches begin while the rest is replayed
INCUMBENT_RATIO = 0.94  # on the predicted wait of the plan that runs or is being prepared


def get_lost_end_layer(snapshot: Snapshot) -> int:
    """Return the end of the layers that a recovery must recompute; 0 if it needs no replay."""
    view = snapshot.view
    if not (view.needs_recovery and view.stages and view.cache_token_count):
        return 0
    return max(np.flatnonzero(snapshot.copy_counts == 0).tolist(), default=-1) + 1


def keeps_later_caches(snapshot: Snapshot, stages: Stages) -> bool:
    """Return whether a recovery's owners have the cache of the layers past the replayed ones."""
    end_layer = get_lost_end_layer(snapshot)
    return all(
        layer < end_layer or layer in snapshot.cached_layers[stage.node]
        for stage in stages
        for layer in stage.layers
    )


def needs_replay_plan(snapshot: Snapshot) -> bool:
    view = snapshot.view
    if view.replay_end_layer:
        return view.is_rebalancing_enabled and not snapshot.needs_change
    return bool(get_lost_end_layer(snapshot))


class ReplayTracker:
    """Plans are made for a replay until it nearly ends, or a node slows down or must be vacated."""

    def __init__(self) -> None:
        self._end_layer = 0
        self._plans: set[Stages] = set()

    def record_plan(self, snapshot: Snapshot, stages: Stages) -> None:
        """Call this for each cutover to the target."""
        if needs_replay_plan(snapshot):
            self._end_layer = snapshot.view.replay_end_layer or get_lost_end_layer(snapshot)
            self._plans.add(stages)

    def update_view(self, view: PipelineView, has_degraded_node: bool) -> PipelineView:
        """Return `view` with its `replay_end_layer`."""
        if view.needs_recovery or not self._plans:
            return view
        has_ended = view.replay_token_count <= MIN_REPLAY_RATIO * view.cache_token_count
        if has_ended or has_degraded_node or view.stages not in self._plans:
            self._plans.clear()
            return view
        return replace(view, replay_end_layer=self._end_layer)


class ReplaySearch:
    """A local search over the order of the nodes, at several limits on the time of the copies.

    Before the replay, a new owner needs only weights. During it, the owner needs the cache too.
    """

    def __init__(self, snapshot: Snapshot) -> None:
        self._snapshot = snapshot
        self._generator = random.Random(0)
        view, model = snapshot.view, snapshot.model
        self._is_running = bool(view.replay_end_layer)
        self._end_layer = end_layer = view.replay_end_layer or get_lost_end_layer(snapshot)
        self._ready_s = snapshot.ready_s if self._is_running else snapshot.weights_s
        cache_bytes = view.cache_token_count * snapshot.manifest.cache_bytes_per_token
        size_bytes = get_layer_bytes(snapshot.manifest, 0).mean()
        self._copy_s = snapshot.copy_duration_s
        self._copy_s *= 1 if self._is_running else size_bytes / (size_bytes + cache_bytes)
        stored_layers = {n: node.loaded_layers | node.disk_layers for n, node in view.nodes.items()}
        sent_layers = snapshot.owned_layers if self._is_running else stored_layers
        self._sources = [
            [node for node, layers in sent_layers.items() if layer in layers]
            for layer in range(snapshot.layer_count)
        ]
        self._source_counts = np.array([len(sources) or 1 for sources in self._sources])

        # A later layer has the weight 1 if its decodes would take `MAX_DECODE_GAP_S`.
        speed_sum = sum(1 / model.node_factors[node] for node in snapshot.usable_nodes)
        microbatch_count = min(len(snapshot.usable_nodes), model.load.stream_count)
        decode_s = microbatch_count * model.cost.batch_s + model.load.stream_count * model.token_s
        weight = decode_s * model.factor_sums[end_layer] / speed_sum / MAX_DECODE_GAP_S
        # A stream whose reused prefix is lost starts again in all layers.
        restart_ratio = view.prefixed_token_count / max(view.context_token_count, 1)
        weight = min(max(weight, MIN_DECODE_WEIGHT) + restart_ratio, 1.0)
        weights = np.where(np.arange(snapshot.layer_count) < end_layer, 1.0, weight)
        self._model = replace(model, layer_factors=tuple(weights * model.layer_factors))
        self._mean_factor = self._model.factor_sums[-1] / speed_sum

    def find_plan(self, incumbent: Routes) -> Generator[None, None, Routes]:
        """Return the plan on which the streams resume earliest; empty if it finds none."""
        snapshot = self._snapshot
        base = arrange_by_replicas(snapshot, snapshot.cached_layers)
        positions = arrange_by_routes(incumbent, base).decode_positions
        order = sorted(snapshot.usable_nodes, key=positions.__getitem__)
        kept_plans = [snapshot.routes.decode] * self._is_running + [incumbent.decode]
        best = min(kept_plans, key=self._predict_wait_s)
        best_s = INCUMBENT_RATIO * self._predict_wait_s(best)
        for copy_count in COPY_COUNTS:
            if (max_ready_s := copy_count * self._copy_s) > best_s:
                break
            tables = {node: self._tabulate_stages(node, max_ready_s) for node in order}
            order, stages = yield from self._improve_order(order, tables)
            if (wait_s := self._predict_wait_s(stages)) < best_s:
                best_s, best = wait_s, stages
        return Routes(best if best_s < np.inf else ())

    def _predict_wait_s(self, stages: Stages) -> float:
        """Before the replay, of the median stream; during it, of the last one."""
        snapshot, model = self._snapshot, self._model
        if not stages or not (self._is_running or keeps_later_caches(snapshot, stages)):
            return np.inf
        ready_s = max(self._ready_s[s.node][list(s.layers)].sum() for s in stages)
        ready_s = float(max(ready_s, self._predict_upload_s(stages)))
        token_s = model.prompt_token_s * model.get_timing(stages).bottleneck_factor
        if not self._is_running:
            return ready_s + RESUME_RATIO * snapshot.view.cache_token_count * token_s
        running_s = model.prompt_token_s * model.get_timing(snapshot.view.stages).bottleneck_factor
        return ready_s + max(snapshot.view.replay_token_count - ready_s / running_s, 0) * token_s

    def _predict_upload_s(self, stages: Stages) -> float:
        """Return the time of the busiest source's uploads; None is the origin."""
        snapshot = self._snapshot
        sent_s = snapshot.cache_s if self._is_running else snapshot.weights_s
        times_s: dict[str | None, float] = defaultdict(float)
        for stage in stages:
            for layer in (i for i in stage.layers if stage.node not in self._sources[i]):
                size_bytes = sent_s[stage.node][layer] * snapshot.copy_rates[stage.node]
                sources = self._sources[layer]
                for node in sources:
                    times_s[node] += size_bytes / len(sources) / snapshot.copy_rates[node]
                if not sources:
                    times_s[None] += size_bytes / DEFAULT_LINK_BYTES_PER_S
        return max(times_s.values(), default=0.0)

    def _tabulate_stages(self, node: str, max_ready_s: float) -> StageTable:
        """A violation has a finite price, so that the search can leave an infeasible order."""
        snapshot = self._snapshot
        ends = np.arange(snapshot.layer_count + 1)
        memory_bytes = snapshot.view.nodes[node].memory_bytes
        max_length = min(int(memory_bytes // snapshot.layer_bytes.min()), snapshot.layer_count)
        lengths = np.arange(1, max(max_length, 1) + 1)[:, None]
        starts = np.maximum(ends - lengths, 0)

        def sum_stages(values: FloatArray | BoolArray) -> FloatArray:
            prefix_sums = sum_prefixes(values)
            sums: FloatArray = prefix_sums - prefix_sums[starts]
            return sums

        lacks_cache = ~snapshot.create_mask(snapshot.cached_layers[node])
        factors = sum_stages(np.array(self._model.layer_factors)) * self._model.node_factors[node]
        copy_counts = self._ready_s[node] / self._copy_s
        values = (factors / self._mean_factor) ** BALANCE_EXPONENT
        values += UPLOAD_PRICE * sum_stages(copy_counts / self._source_counts + 0.01 * lacks_cache)
        violations = np.maximum(sum_stages(copy_counts) - max_ready_s / self._copy_s, 0)
        # An owner keeps its layers until the cutover, so they need memory beside the new ones.
        is_kept = snapshot.create_mask(snapshot.owned_layers.get(node, ())) & self._is_running
        free_bytes = max(memory_bytes - snapshot.layer_bytes[is_kept].sum(), 0)
        if not self._is_running:
            violations += 10 * sum_stages(lacks_cache & (ends[:-1] >= self._end_layer))
        values += VIOLATION_PRICE * violations
        values[(ends < lengths) | (sum_stages(snapshot.layer_bytes * ~is_kept) > free_bytes)] = (
            np.inf
        )
        return StageTable(node, 0, starts, values[None])

    def _improve_order(
        self, order: list[str], tables: dict[str, StageTable]
    ) -> Generator[None, None, tuple[list[str], Stages]]:
        def solve_order(nodes: list[str]) -> tuple[float, Stages]:
            partitions = minimize_sum([tables[n] for n in nodes], self._snapshot.layer_count)
            stages = partitions[0] if partitions else ()
            prices = [tables[s.node].values[0, len(s.layers) - 1, s.end_layer] for s in stages]
            return sum(prices) if stages else np.inf, stages

        price, stages = solve_order(order)
        for step in range(min(MUTATION_COUNT, len(order) ** 2)):
            mutated = list(order)
            first, second = (self._generator.randrange(len(order)) for _ in range(2))
            if step % 3:
                mutated.insert(second, mutated.pop(first))
            else:
                mutated[first], mutated[second] = mutated[second], mutated[first]
            if (result := solve_order(mutated))[0] <= price:
                order, (price, stages) = mutated, result
            if step % MUTATIONS_PER_STEP == 0:
                yield
        return order, stages
