"""The only evaluator: the logarithm of a plan's throughput, less the cost of getting there."""

from __future__ import annotations

import math
from typing import NamedTuple

import numpy as np

from layerpool.planner.cost_model import BoolArray, FloatArray, IntArray, NodeSums, Prediction
from layerpool.planner.interface import Routes
from layerpool.planner.shifts import find_shifted_nodes
from layerpool.planner.snapshot import WARM_BACKLOG_PER_SEQUENCE, Snapshot

VIOLATION_PENALTY = (
    1e3  # of a layer that breaks a constraint; finite, so that a search can repair it
)
LEAVING_RECEIVER_PENALTY = 100 * VIOLATION_PENALTY  # above the violations that one layer repairs
UNREADY_PENALTY = 10 * LEAVING_RECEIVER_PENALTY  # a step that needs a transfer repairs nothing
MAX_LEAVING_DELAY_PENALTY = 0.2
IDLE_COPY_PENALTY_RATIO = 0.25
WEAK_EXPOSURE_RATIO = 0.3  # of the penalty of a missing second copy, for one that is slow to use
EXCESS_EXPOSURE_RATIO = 0.05  # of that penalty, beyond `max_exposure_count`
SMOOTH_EXPOSURE_RATIO = 0.3  # of that penalty, since rounding free memory would stop a search
REPLAY_PENALTY = 30.0  # of a layer whose cache a recovery loses, although a copy exists


class Reservation(NamedTuple):
    """Memory that a plan should leave free. A plan's own replicas count towards it."""

    sizes: FloatArray  # by `[node, layer]`
    penalty: float  # of each layer's worth of memory by which a node is overcommitted
    spare_bytes: FloatArray | float = 0.0  # by node: the part of `sizes` that a plan may use


class PlanScorer:
    """Tables are indexed `[route, node, layer]`.

    A `horizon_s` of 0 admits only plans that need no transfer. A delay discounts only the part
    of a plan's gain that exceeds `min_gain`, so a distant plan is still better than none.
    `wait_penalties` are those of one second of a layer's transfers, by `[route, layer]`.
    """

    def __init__(
        self,
        snapshot: Snapshot,
        horizon_s: float,
        reservations: list[Reservation],
        leaving_penalties: FloatArray,
        min_gain: float = 0.0,
        wait_penalties: FloatArray | None = None,
    ) -> None:
        self.snapshot, self._horizon_s = snapshot, horizon_s
        view, model = snapshot.view, snapshot.model
        parameters, is_running = model.parameters, snapshot.get_owner_masks(snapshot.plan)
        is_decode = np.array([True, False])[:, None, None]
        rates = snapshot.copy_rates[1, :, None]

        # A recovery copies only from decode owners. A replay recomputes all up to a lost layer.
        is_cache_source = is_running[0] & snapshot.is_cached
        is_needed = np.arange(snapshot.plan.shape[1]) >= snapshot.lost_end_layer
        is_copied = is_cache_source.any(axis=0) & is_needed
        is_awaited = is_copied & (not snapshot.lost_end_layer)  # a replay starts without copies
        self._cache_bytes = snapshot.missing_cache_bytes * is_copied
        cache_ratios = np.where(is_decode, 1.0, view.demand.reused_ratio)  # prompts read that
        self._link_s = (snapshot.missing_weight_bytes + self._cache_bytes * cache_ratios) / rates
        is_read = snapshot.is_stored & ~snapshot.is_loaded
        self._disk_s = np.broadcast_to(snapshot.read_s * is_read, is_running.shape)
        self._upload_s = (
            self._compute_upload_s(snapshot.is_loaded | snapshot.is_stored),
            self._compute_upload_s(is_cache_source if view.needs_recovery else snapshot.is_cached),
        )

        # A download crosses an uplink only if no node on the receiver's switch has the file.
        topology, has_weights = model.topology, snapshot.is_loaded | snapshot.is_stored
        is_local = (topology.members @ has_weights)[topology.switches]
        weight_bytes = snapshot.missing_weight_bytes * ~is_local
        self._download_s = weight_bytes / topology.uplink_rates[topology.switches, None]

        lags = np.maximum(
            snapshot.backlogs - WARM_BACKLOG_PER_SEQUENCE / 2 * view.demand.running_count, 0
        )
        lags_s = lags * snapshot.is_cached * model.manifest.cache_bytes_per_token / rates
        losses = snapshot.backlogs / max(view.demand.used_token_count, 1)
        if not (view.needs_recovery and view.demand.replay_token_count):
            losses *= ~snapshot.is_cached  # a warm copy then lacks only the last few tokens
        is_leaving_receiver = snapshot.is_leaving[:, None] & ~is_running
        # A leaving node that is not drained gets layers only if the pipeline could not serve.
        receiver_penalty = 0.0 if view.needs_recovery else LEAVING_RECEIVER_PENALTY
        if snapshot.is_plan_undersized:
            receiver_penalty = VIOLATION_PENALTY
        # A transfer delays the decode steps of its receiver, if that has any.
        copy_ratios = np.where(is_running[0].any(axis=1), 1.0, IDLE_COPY_PENALTY_RATIO)
        copy_penalties = parameters.copy_penalty_per_s * copy_ratios
        self.penalties: FloatArray = (
            parameters.move_penalty * ~is_running
            + parameters.impaired_move_penalty
            * (snapshot.is_impaired[:, None] > is_running)
            * is_decode
            + copy_penalties[:, None] * self._link_s * bool(view.demand.running_count)
            + leaving_penalties[:, None]
            + receiver_penalty * is_leaving_receiver
            + LEAVING_RECEIVER_PENALTY * snapshot.is_forbidden
            + parameters.leaving_penalty * is_leaving_receiver * snapshot.is_usable[:, None]
            + is_decode * REPLAY_PENALTY * losses * (is_needed & ~is_awaited)
        )
        if snapshot.cut_links:
            self.penalties += VIOLATION_PENALTY * snapshot.is_download_cut
        if snapshot.cut_links and view.demand.used_token_count and not view.needs_recovery:
            self.penalties += VIOLATION_PENALTY * snapshot.is_copy_cut
        if horizon_s:
            self.penalties -= parameters.started_move_credit * (snapshot.is_started > is_running)
        else:
            is_ready = snapshot.is_loaded & (snapshot.is_cached | ~is_decode)
            self.penalties += UNREADY_PENALTY * ~is_ready
            self.penalties[0] += parameters.lag_penalty_per_s * lags_s
        self.ready_s: FloatArray = self._link_s + self._disk_s
        if wait_penalties is not None:
            self.penalties += wait_penalties[:, None] * self.ready_s
        is_failover = view.needs_recovery and view.stages and not snapshot.lost_end_layer
        if is_failover or snapshot.is_overfull:
            # Any transfer may be late.
            self.penalties += parameters.lag_penalty_per_s * self.ready_s

        self._sizes = snapshot.get_replica_bytes(np.ones(is_running.shape, np.bool_), is_decode)
        self._min_sizes = self._compute_min_sizes(snapshot.required_capacity)
        self._evacuation_sizes: FloatArray | None = None
        if snapshot.is_leaving.any() and snapshot.evacuation_capacity > snapshot.required_capacity:
            self._evacuation_sizes = self._compute_min_sizes(snapshot.evacuation_capacity)
        self._layer_bytes = self._sizes[0].mean()
        self._reservations = [
            (
                np.maximum(self._sizes - sizes, 0),
                snapshot.memory_bytes - sizes.sum(axis=1) + spare_bytes,
                penalty,
            )
            for sizes, penalty, spare_bytes in reservations
        ]
        # A delay forfeits a part of the plan's gain. It costs more while layers wait to leave a
        # node, and most while all streams wait or are about to.
        self._delay_penalty = 2.0 if view.stages and not snapshot.lost_end_layer else 1.0
        self._running_score = self._kept_score = math.inf
        if snapshot.prediction:
            leaving_penalty = leaving_penalties @ is_running[0].sum(axis=1) / 2
            if not snapshot.is_overfull:
                self._delay_penalty = parameters.delay_penalty + min(
                    leaving_penalty, MAX_LEAVING_DELAY_PENALTY
                )
            self._running_score = -math.log(snapshot.prediction.cycle_s)
            if horizon_s:
                self._kept_score = self.score_routes(view.routes) + min_gain

    def _compute_min_sizes(self, token_count: int) -> FloatArray:
        snapshot, manifest = self.snapshot, self.snapshot.model.manifest
        counts = np.full((2, len(snapshot.nodes), 1), token_count)
        counts[1] = min(token_count, manifest.max_prompt_cache_tokens)
        sizes: FloatArray = snapshot.weight_bytes + counts * manifest.cache_bytes_per_token
        return sizes

    def _compute_upload_s(self, is_holder: BoolArray) -> FloatArray:
        """Return each node's time for a byte of each layer. An impaired node is the last resort."""
        is_healthy = is_holder & ~self.snapshot.is_impaired[:, None]
        is_source = np.where(is_healthy.any(axis=0), is_healthy, is_holder)
        shares = is_source / np.maximum(is_source.sum(axis=0), 1)
        times_s: FloatArray = shares / self.snapshot.copy_rates[0, :, None]
        return times_s

    def score_routes(self, routes: Routes) -> float:
        """Return minus infinity if `routes` is empty or has an absent node."""
        plan = self.snapshot.model.encode_routes(routes)
        if (plan < 0).any():
            return -math.inf
        return float(self.score_plans(plan[None], bool(routes.prompt))[0, 0])

    def score_plans(self, plans: IntArray, has_prompt_route: bool) -> FloatArray:
        """Return two rows: the scores, and smooth ones that guide a search across plateaus."""
        snapshot, model = self.snapshot, self.snapshot.model
        parameters, (node_count, layer_count) = model.parameters, snapshot.is_loaded.shape
        sums = NodeSums(plans, node_count)
        cells = (plans + np.array([[0], [node_count]])) * layer_count + np.arange(layer_count)
        is_replica = np.ones(plans.shape)  # a decode owner needs nothing more to compute prompts
        is_replica[:, 1] = plans[:, 0] != plans[:, 1]

        def sum_table(table: FloatArray) -> FloatArray:
            totals: FloatArray = sums.sum_values(table.take(cells) * is_replica).sum(axis=0)
            return totals

        prediction = model.predict_plans(plans, sums, has_prompt_route)
        scores = -np.log([prediction.cycle_s, prediction.smooth_cycle_s])
        penalties = (self.penalties.take(cells) * is_replica).sum(axis=(1, 2))
        if snapshot.cut_links:
            penalties += VIOLATION_PENALTY * snapshot.count_cut_hops(plans)
        if model.has_slow_port.any():
            loads = prediction.link_s.max(axis=0) / prediction.compute_s / parameters.link_share
            ratios = np.clip(2 * loads - 1.2, 0, 1) * sums.sum_values(is_replica).sum(axis=0)
            penalties += parameters.slow_port_penalty * (model.has_slow_port @ ratios)
        if self._horizon_s:
            weight_bytes = snapshot.missing_weight_bytes.take(cells % snapshot.is_loaded.size)
            upload_s = self._upload_s[0] @ (weight_bytes * is_replica).sum(axis=1).T
            upload_s += self._upload_s[1] @ self._cache_bytes.take(cells[:, 0]).T
            ready_s = np.maximum(sum_table(self._link_s), sum_table(self._disk_s))
            ready_s = np.maximum(ready_s, upload_s)
            if model.topology.has_uplinks:
                download_s = sum_table(np.array([self._download_s] * 2))
                ready_s = np.concatenate([ready_s, self._predict_uplink_copy_s(plans, download_s)])
            ready_s = ((ready_s**2) ** 4).sum(axis=0) ** (1 / 8)  # a smooth maximum
            penalties += self._delay_penalty * np.log1p(ready_s / self._horizon_s)

        # Memory: for the cache, then for a second copy of it, then for the reservations.
        free_bytes = snapshot.memory_bytes[:, None] - sum_table(self._sizes)
        decode_counts = sums.sum_values(np.ones(1))[0]
        shortages = np.maximum(-free_bytes, 0) / np.maximum(decode_counts, 0.01)
        shortages /= snapshot.cache_bytes
        tolerance = max(1 - model.manifest.max_context_tokens / snapshot.token_count, 0.0)
        shortage_ratios = np.linalg.norm(np.minimum(shortages, 1), 3, axis=0)
        penalties += parameters.shortage_penalty * shortage_ratios
        if snapshot.view.needs_recovery and snapshot.view.demand.used_token_count:
            penalties += REPLAY_PENALTY * np.sqrt(shortage_ratios)  # that share is preempted
        violation_counts = np.ceil(-free_bytes / self._layer_bytes) * (shortages > tolerance)
        min_bytes = sum_table(self._min_sizes)
        if self._evacuation_sizes is not None:
            is_evacuating = snapshot.is_evacuating(plans)
            min_bytes = np.where(is_evacuating, sum_table(self._evacuation_sizes), min_bytes)
        missing_bytes = min_bytes - snapshot.memory_bytes[:, None]
        violation_counts = np.maximum(violation_counts, np.ceil(missing_bytes / self._layer_bytes))
        penalties += VIOLATION_PENALTY * violation_counts.sum(axis=0)
        missing_counts = self._count_missing_copies(free_bytes, decode_counts, layer_count)
        if model.topology.has_uplinks:
            remote_counts = self._count_excess_remote_copies(free_bytes, decode_counts, prediction)
            missing_counts = np.maximum(missing_counts, remote_counts)
        exposure_penalties = self._compute_exposure_penalty(missing_counts)
        penalties += exposure_penalties
        scores[1] += (1 - SMOOTH_EXPOSURE_RATIO) * exposure_penalties
        # A standby also needs space on its link, and for the weights when it takes over.
        link_s = parameters.replication_link_share * prediction.cycle_s - prediction.link_s[1]
        spare_bytes = np.minimum(
            free_bytes - parameters.failover_layer_count * snapshot.weight_bytes.mean(),
            link_s
            / (model.entry_s * (1 + model.load.prompt_ratio))[:, None]
            * snapshot.cache_bytes,
        )
        missing_counts = self._count_missing_copies(spare_bytes, decode_counts, layer_count)
        penalties += WEAK_EXPOSURE_RATIO * self._compute_exposure_penalty(missing_counts)
        for index, (sizes, unreserved_bytes, penalty) in enumerate(self._reservations):
            added_bytes = sum_table(sizes)
            left_bytes = unreserved_bytes[:, None] - added_bytes
            excess_counts = np.ceil(np.clip(-left_bytes, 0, added_bytes) / self._layer_bytes)
            if index == 0 and self._horizon_s and not snapshot.view.needs_recovery:
                is_shifted = find_shifted_nodes(snapshot, plans, left_bytes)
                penalties += parameters.shift_penalty * (excess_counts * is_shifted).sum(axis=0)
                excess_counts *= ~is_shifted
            penalties += penalty * excess_counts.sum(axis=0)
            if index == 0 and self._horizon_s:
                # Until the cutover, the two owners of a moved layer are each other's second copy.
                kept_counts = (plans[:, 0] == snapshot.plan[0]).sum(axis=1)
                missing_counts = self._count_missing_copies(left_bytes, decode_counts, kept_counts)
                penalties += self._compute_exposure_penalty(missing_counts) / 10
        if self._horizon_s:
            # Another target follows this one, so the best has the most gain for its time.
            gains = scores[0] - np.maximum(self._running_score, penalties + self._kept_score)
            penalties += np.maximum(gains, 0.0) * ready_s / (ready_s + self._horizon_s)
        totals: FloatArray = scores - penalties
        return totals

    def _predict_uplink_copy_s(self, plans: IntArray, download_s: FloatArray) -> FloatArray:
        """Return by `[switch, plan]` when its copies end. `download_s` is by `[node, plan]`."""
        snapshot, topology = self.snapshot, self.snapshot.model.topology
        sizes = self._cache_bytes[plans[:, 0], np.arange(plans.shape[2])]
        times_s = topology.sum_uplink_s(snapshot.plan[0], plans[:, 0], sizes)
        times_s[1] += topology.members @ download_s
        longest_s: FloatArray = (times_s / snapshot.uplink_copy_shares[..., None]).max(axis=0)
        return longest_s

    def _count_slots(self, free_bytes: FloatArray, max_counts: FloatArray) -> FloatArray:
        """Return by `[node, plan]` how many second copies fit into `free_bytes`."""
        counts = np.clip(np.floor(free_bytes / self.snapshot.cache_bytes), 0, max_counts)
        slot_counts: FloatArray = counts * self.snapshot.is_usable[:, None]
        return slot_counts

    def _count_missing_copies(
        self, free_bytes: FloatArray, decode_counts: FloatArray, copy_counts: IntArray | int
    ) -> FloatArray:
        """Count those of `copy_counts` second copies for which `free_bytes` have no space."""
        slot_counts = self._count_slots(free_bytes, self.snapshot.plan.shape[1] - decode_counts)
        # A node's own layers cannot use its slots.
        needed_counts = np.maximum(copy_counts, (decode_counts + slot_counts).max(axis=0))
        missing_counts: FloatArray = np.maximum(needed_counts - slot_counts.sum(axis=0), 0)
        return missing_counts

    def _count_excess_remote_copies(
        self, free_bytes: FloatArray, decode_counts: FloatArray, prediction: Prediction
    ) -> FloatArray:
        """Count the second copies that fit neither on their owner's switch nor into its uplink."""
        model, topology = self.snapshot.model, self.snapshot.model.topology
        layer_counts = topology.members @ decode_counts
        slot_counts = self._count_slots(free_bytes, layer_counts[topology.switches] - decode_counts)
        spare_s = np.maximum(prediction.cycle_s - prediction.uplink_s[0], 1e-9)
        remote_counts = spare_s * topology.uplink_rates[:, None] / max(model.push_bytes, 1)
        excess_counts = layer_counts - topology.members @ slot_counts - np.floor(remote_counts)
        totals: FloatArray = np.maximum(excess_counts, 0).sum(axis=0)
        return totals

    def _compute_exposure_penalty(self, missing_counts: FloatArray) -> FloatArray | float:
        if self.snapshot.standby_mode != "warm":
            return 0.0
        parameters = self.snapshot.model.parameters
        max_counts = parameters.max_exposure_count + EXCESS_EXPOSURE_RATIO * missing_counts
        penalties: FloatArray = parameters.exposure_penalty * np.minimum(missing_counts, max_counts)
        return penalties
