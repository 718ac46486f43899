"""Checks the promises against the true state of all processes and of the store."""

import contextlib
from collections import defaultdict
from unittest import mock

import msgspec

from layerpool.coordinator.service import WORKER_RECONNECT_S
from layerpool.coordinator.storage.control_state import LEADER_PREFIX
from layerpool.errors import PoolUnavailableError
from layerpool.gateway.http import ApiError
from layerpool.gateway.router import LEADERLESS_TIMEOUT_S
from layerpool.leader.pipeline import PipelineController
from layerpool.leader.term import Phase
from layerpool.ledger.layout import get_record_key
from layerpool.models.interface import BLOCK_TOKEN_COUNT
from layerpool.protocol.plans import Plan, get_owners
from layerpool.protocol.routes import Route, get_all_stages, get_route_stages, is_microbatch_void
from layerpool.scheduler.handover import HANDOVER_TIMEOUT_S
from layerpool.scheduler.prefixes import PrefixCache
from layerpool.scheduler.scheduler import Scheduler
from layerpool.scheduler.states import SequenceStateError
from layerpool.store.interface import StoreUnavailableError
from layerpool.transport.connection import KEEP_ALIVE_INTERVAL_S, MAX_IDLE_INTERVAL_COUNT
from layerpool.worker import memory
from layerpool.worker.node import WorkerNode
from tests.simulation.model import ENTRY_BYTES, FULL_LAYER_BYTES, LAYER_BYTES

MAX_MEMORY_EXCESS_S = memory.OWNED_EVICTION_DELAY_S + 1.5
MAX_REFUSAL_DELAY_S = 2.5  # failure detection, a brief quarantine and two reports
MAX_OUTAGE_AFTER_FAULT_S = 30.0
MIN_MEMORY_SHORTAGE_S = 25.0
MAX_PROMPT_RETENTION_S = 2.0
DEAD_CONNECTION_TIMEOUT_S = (MAX_IDLE_INTERVAL_COUNT + 2) * KEEP_ALIVE_INTERVAL_S
"""A simulated host resets no connection after a power loss, so its peers need this long."""


def get_term(plan):
    """Identify the plans from one revocation to the next, also after a restored store."""
    return plan.pipeline_id, plan.leader_incarnation, plan.revocation_epoch


class InvariantChecker:
    def __init__(self, pool):
        self._pool = pool
        self._fail = pool.clock.fail
        self._stored_plans = []
        self._current_plans = {}  # by pipeline id
        self._commit_epochs = {}  # by pipeline id
        self._provenance = defaultdict(list)  # (term, microbatch id) -> (node, incarnation, layer)
        self._revoked_ids = set()  # (pipeline id, sequence id)
        self._evictions = set()  # (term, node)
        self._excess_durations_s = defaultdict(float)
        # (term, layer, sequence id) -> the end of its committed rows of the prompt route
        self._prompt_route_ends = {}
        self._unneeded_since_s = {}  # by node and sequence id, for entries of a prompt cache
        self._fault_s = self._sufficient_memory_s = 0.0  # the last time of each
        self._refusal_deadline_s = WORKER_RECONNECT_S + MAX_REFUSAL_DELAY_S

    @contextlib.contextmanager
    def observe_production_code(self):
        commit_results, handle_tick = Scheduler.commit_results, PipelineController.handle_tick
        evict_layer, evict_extents = WorkerNode.evict_layer, PrefixCache.evict_extents

        def observe_commit(scheduler, *arguments):
            batches = list(scheduler.in_flight.values())
            result = commit_results(scheduler, *arguments)
            for batch in batches:
                if batch.microbatch_id not in scheduler.in_flight:
                    self._check_commit(scheduler, batch)
            return result

        def observe_tick(controller, *arguments):
            handle_tick(controller, *arguments)
            self._check_ownership(controller)
            self._check_sequence_states(controller.scheduler)

        def observe_eviction(node, layer, keeps_cache=False):
            if layer in node.owned_layers:
                self._evictions.add((get_term(node.plans[-1]), node.name))
            self._pool.counts["eviction"] += 1
            self._pool.record_event(f"{node.name} evicts layer {layer}")
            evict_layer(node, layer, keeps_cache)

        def observe_prefix_eviction(prefixes, now_s, max_token_count, *arguments):
            self._pool.counts["prefix_eviction"] += prefixes.retained_token_count > max_token_count
            evict_extents(prefixes, now_s, max_token_count, *arguments)
            pinned_count = sum(extent.pinned_length for extent in prefixes.finished.values())
            finished_count = sum(extent.length for extent in prefixes.finished.values())
            counts = (prefixes.pinned_token_count, prefixes.finished_token_count)
            if counts != (pinned_count, finished_count):
                self._fail("accounting", f"got {counts}, expected {pinned_count, finished_count}")

        with (
            mock.patch.object(PrefixCache, "evict_extents", observe_prefix_eviction),
            mock.patch.object(Scheduler, "commit_results", observe_commit),
            mock.patch.object(PipelineController, "handle_tick", observe_tick),
            mock.patch.object(WorkerNode, "evict_layer", observe_eviction),
        ):
            yield

    def record_put(self, key, value):
        if not key.endswith("/plan"):
            return
        plan = msgspec.json.decode(value, type=Plan)
        all_layers = list(range(self._pool.model.manifest.layer_count))
        for stages in filter(None, (plan.stages, plan.prompt_stages)):
            if [layer for stage in stages for layer in stage.layers] != all_layers:
                self._fail("provenance", f"epoch {plan.epoch} has the incomplete route {stages}")
        if plan not in self._stored_plans[-20:]:
            self._stored_plans.append(plan)
            self._count_plan(plan)
        self._current_plans[plan.pipeline_id] = plan

    def _count_plan(self, plan):
        counts, previous = self._pool.counts, self._current_plans.get(plan.pipeline_id, plan)
        counts["revocation" if plan.is_revocation else "cutover"] += 1
        counts["prompt_revocation"] += (
            plan.min_prompt_microbatch_id > previous.min_prompt_microbatch_id
        )
        counts["scattered_plan"] += len({stage.node for stage in plan.stages}) < len(plan.stages)

    def record_restoration(self):
        """Epochs that only the lost part of the store and absent workers know may be reused."""
        self._commit_epochs.clear()

    def is_revoked(self, plan):
        current = self._current_plans.get(plan.pipeline_id)
        return current is None or get_term(current) != get_term(plan)

    def is_stale(self, plan, microbatch):
        """Whether the store has revoked `plan`, or the route on which `microbatch` was issued."""
        return self.is_revoked(plan) or is_microbatch_void(
            self._current_plans[plan.pipeline_id], microbatch.microbatch_id, microbatch.route
        )

    def record_layer(self, machine, plan, job, layer):
        if plan not in reversed(self._stored_plans):
            self._fail("provenance", f"{machine.name} ran epoch {plan.epoch}, which is not stored")
        if (stamp := job.microbatch.stamp).epoch < plan.revocation_epoch:
            self._fail("fencing", f"{machine.name} in epoch {plan.epoch} used input of {stamp}")
        self._pool.counts["stale_layer"] += self.is_stale(plan, job.microbatch)
        self._pool.counts["prompt_route_layer"] += job.microbatch.route is Route.PROMPT
        self._pool.counts["prompt_cache_layer"] += layer in machine.node.caches.prompts.layers
        key = (get_term(plan), job.microbatch.microbatch_id)
        self._provenance[key].append((machine.name, machine.incarnation, layer))

    def check_durability(self, request_id):
        if not self._pool.store.get(get_record_key(request_id, 0)):
            self._fail("durability", f"{request_id} was admitted before it was stored")

    def record_state(self):
        """Note the true conditions that can justify a refusal or an error."""
        pool = self._pool
        has_fault = pool.has_control_fault or (pool.faults and pool.faults.has_active_fault)
        if has_fault or not pool.counts["token"]:
            self.record_fault()
        usable = [m for m in pool.workers if m.node and not m.limits.is_paused]
        slot_count = sum(machine.memory_bytes // FULL_LAYER_BYTES for machine in usable)
        if slot_count >= pool.model.manifest.layer_count:
            self._sufficient_memory_s = pool.clock.now_s

    def record_fault(self):
        self._fault_s = self._pool.clock.now_s

    def check_refused_request(self, error):
        """The clients are too few for an overload, and an outage needs a recent fault."""
        is_outage = isinstance(error, PoolUnavailableError | StoreUnavailableError)
        is_outage |= isinstance(error, ApiError) and error.code == "store_unavailable"
        if not is_outage or self._pool.clock.now_s - self._fault_s > MAX_OUTAGE_AFTER_FAULT_S:
            self._fail("unjustified refusal", repr(error))

    def check_stream_error(self, error):
        """P4: an admitted request fails only after the pool has long lacked the memory for it."""
        shortage_s = self._pool.clock.now_s - self._sufficient_memory_s
        if "memory" not in error["message"] or shortage_s < MIN_MEMORY_SHORTAGE_S:
            self._fail("unjustified error", f"{error} after a shortage of {shortage_s:.1f} s")

    def check_memory(self, elapsed_s):
        for machine in self._pool.workers:
            if not machine.node or machine.process.is_frozen:
                continue
            node = machine.node
            layer_count = len(node.layers.keys() | machine.runtime.loader.downloads.keys())
            block_count = sum(len(cache.layers) * cache.used_block_count for cache in node.caches)
            used_bytes = layer_count * LAYER_BYTES + block_count * BLOCK_TOKEN_COUNT * ENTRY_BYTES
            if used_bytes <= machine.memory_bytes:
                self._excess_durations_s.pop(node, None)
                continue
            self._excess_durations_s[node] += elapsed_s
            description = f"{machine.name} uses {used_bytes} of {machine.memory_bytes} bytes"
            self._pool.record_event(description)
            self._pool.counts["memory_excess"] += machine.memory_bytes == machine.base_memory_bytes
            if layer_count * LAYER_BYTES > machine.max_memory_bytes:
                self._fail("memory", f"{description}, for {layer_count} layers")
            if self._excess_durations_s[node] > MAX_MEMORY_EXCESS_S:
                self._fail("memory", description)

    def check_prompt_caches(self):
        """Without a fault, a prompt cache soon frees what the prompt route does not need."""
        pool, now_s, unneeded_since_s = self._pool, self._pool.clock.now_s, {}
        needed_ids = set()
        for scheduler in (leader.controller.scheduler for leader in pool.leaders):
            rows = [r for b in scheduler.in_flight.values() if b.route for r in b.rows]
            for reader in rows + [s for s in scheduler.admitted.values() if s.needs_handover]:
                needed_ids.update(dict(reader.prefix), [reader.sequence_id])
        members = {name for leader in pool.leaders for name in leader.controller.members.connected}
        for node in filter(None, (machine.node for machine in pool.workers)):
            if not node.cache.layers.keys().isdisjoint(node.caches.prompts.layers):
                self._fail("prompt cache", f"{node.name} has a layer in both caches")
            if node.name not in members and now_s < self._fault_s + DEAD_CONNECTION_TIMEOUT_S:
                continue
            for key in ((node, key) for key in node.caches.prompts.indexes.keys() - needed_ids):
                unneeded_since_s[key] = since_s = self._unneeded_since_s.get(key, now_s)
                if (
                    now_s - max(since_s, self._fault_s + WORKER_RECONNECT_S)
                    > MAX_PROMPT_RETENTION_S
                ):
                    self._fail("prompt cache", f"{node.name} keeps sequence {key[1]}")
        self._unneeded_since_s = unneeded_since_s

    def check_replicas(self):
        """All copies of a committed entry are equal, whichever route's owner wrote it."""
        pool = self._pool
        for leader in pool.leaders:
            controller = leader.controller
            plans = controller.epochs.live_plans
            if controller.phase is not Phase.RUNNING or self.is_revoked(plans[-1]):
                continue
            nodes = [
                node
                for machine in pool.workers
                if (node := machine.node) and node.plans
                if get_term(node.plans[-1]) == get_term(plans[-1])
            ]
            for sequence in controller.scheduler.admitted.values():
                length = sequence.trusted_cache.committed_length
                self._compare_copies(nodes, sequence.sequence_id, length)
            for cache in controller.scheduler.prefixes.get_trusted_caches():
                self._compare_copies(nodes, cache.sequence_id, cache.committed_length)

    def _compare_copies(self, nodes, sequence_id, committed_length):
        longest_copies = {}  # by layer
        for node, cache in [(n, cache) for n in nodes for cache in n.caches]:
            if (index := cache.indexes.get(sequence_id)) is None:
                continue
            for layer, layer_cache in cache.layers.items():
                length = min(layer_cache.lengths[index], committed_length)
                blocks = cache._block_tables[index, : -(-length // BLOCK_TOKEN_COUNT)]
                entries = layer_cache.entries.reshape(-1, BLOCK_TOKEN_COUNT * ENTRY_BYTES)[blocks]
                copy = entries.tobytes()[: length * ENTRY_BYTES]
                shorter, longer = sorted([copy, longest_copies.get(layer, b"")], key=len)
                if not longer.startswith(shorter):
                    self._fail("replicas", f"layer {layer} of {sequence_id} differs on {node.name}")
                longest_copies[layer] = longer
                self._pool.counts["cache_only_copy"] += bool(copy) and layer not in node.layers

    def check_refusal(self):
        """P4: while the coordinators are healthy, too little memory leads to refusals."""
        pool, now_s = self._pool, self._pool.clock.now_s
        if pool.has_control_fault:
            self._refusal_deadline_s = now_s + LEADERLESS_TIMEOUT_S + MAX_REFUSAL_DELAY_S
        layer_count = sum(
            max(machine.memory_bytes // LAYER_BYTES, len(machine.node.layers))
            for machine in pool.workers
            if machine.node
        )
        if layer_count >= pool.model.manifest.layer_count:
            self._refusal_deadline_s = max(self._refusal_deadline_s, now_s + MAX_REFUSAL_DELAY_S)
        elif now_s > self._refusal_deadline_s:
            pool.counts["refusal_check"] += 1
            for machine in pool.coordinators:
                machine.process.call_soon(self._expect_refusal, machine)

    def _expect_refusal(self, machine):
        with contextlib.suppress(PoolUnavailableError):
            machine.service.select_pipeline()
            self._fail("refusal", f"{machine.name} admits requests, but the model does not fit")

    def find_unfinished_drain(self):
        """Describe a leaving worker that owns layers which the rest of its pipeline could hold."""
        pool = self._pool
        if pool.network.blocked_pairs:
            return None
        for leader in pool.leaders:
            controller = leader.controller
            members = [pool.machines[name] for name in controller.members.connected]
            leaving_names = controller.views.leaving_nodes
            staying = [m for m in members if not m.is_always_paused and m.name not in leaving_names]
            slot_count = sum(machine.memory_bytes // FULL_LAYER_BYTES for machine in staying)
            if slot_count >= pool.model.manifest.layer_count:
                for machine in members:
                    if machine not in staying and machine.service and machine.service.owns_layers:
                        return f"{machine.name} still owns layers"
        return None

    def find_blocks_of_key(self, key_id):
        """Describe cache that the API key `key_id` computed, or return None."""
        for leader in self._pool.leaders:
            extents = leader.controller.scheduler.prefixes.extents
            ids = {key for key, extent in extents.items() if extent.api_key_id == key_id}
            self._revoked_ids |= {(leader.pipeline_id, key) for key in ids}
        for machine in self._pool.workers:
            for key in machine.node.cache.indexes if machine.node and machine.node.plans else ():
                if (machine.node.stamp.pipeline_id, key) in self._revoked_ids:
                    return f"{machine.name} has cache of sequence {key}"
        return None

    def find_leak(self):
        """Describe state that an idle pool should have released, or return None."""
        for machine in self._pool.workers:
            if not (node := machine.node):
                continue
            for cache in node.caches:
                if cache.indexes or cache.used_block_count:
                    return f"{machine.name} has cache of sequences {list(cache.indexes)}"
            if node.oldest_microbatch_id is not None:
                return f"{machine.name} has microbatch {node.oldest_microbatch_id}"
            if not machine.runtime.loader.weights.keys() <= node.holdings.keys():
                return f"{machine.name} has weights outside its holdings"
        for leader in self._pool.leaders:
            if leader.controller.scheduler.sequences or leader.controller.scheduler.in_flight:
                return f"the leader of pipeline {leader.pipeline_id} has sequences"
        return None

    def _check_sequence_states(self, scheduler):
        try:
            scheduler.validate_state()
        except SequenceStateError as error:
            self._fail("sequence state", str(error))

    def _check_commit(self, scheduler, batch):
        """P3: the lease holder commits what the owners of unrevoked, stored plans computed."""
        machine = self._pool.machines[self._pool.world.process.name]
        leader = next((x for x in machine.leaders if x.controller.scheduler is scheduler), None)
        if not self._pool.world.process.is_alive:
            return
        claim = leader and self._pool.store.get(f"{LEADER_PREFIX}{leader.pipeline_id}")
        if not claim or claim.revision != leader.revision:
            self._fail("leadership", f"{machine.name} committed without leadership")
            return
        plans = leader.controller.epochs.live_plans
        plan = plans[-1]
        if self.is_stale(plan, batch) or plan.epoch < self._commit_epochs.get(plan.pipeline_id, 0):
            self._fail("commit epoch", f"{machine.name} committed in revoked epoch {plan.epoch}")
        self._commit_epochs[plan.pipeline_id] = plan.epoch
        shared_count = sum(bool(row.prefix) for row in batch.rows)
        self._pool.counts[f"shared_prefix_{batch.route.name.lower()}_row"] += shared_count
        computed_layers = []
        steps = self._provenance[get_term(plan), batch.microbatch_id]
        if batch.is_deferred:  # its first layers ran before the split
            steps = self._provenance[get_term(plan), batch.microbatch_id - 1][: steps[0][2]] + steps
            self._pool.counts["deferred_microbatch"] += 1
        for node, incarnation, layer in steps:
            computed_layers.append(layer)
            owned_layers = {
                layer
                for live_plan in plans
                for stage in get_route_stages(live_plan, batch.route)
                if stage.node == node and live_plan.incarnations[node] == incarnation
                for layer in stage.layers
            }
            if layer not in owned_layers:
                self._fail("provenance", f"{node} computed {layer} but owns {owned_layers}")
        for row in batch.rows if batch.route is Route.PROMPT else ():
            for layer in range(row.exit_layer):
                key = (get_term(plan), layer, row.sequence_id)
                self._prompt_route_ends[key] = row.extent_lengths[-1][1]
        layer_count = max(len(computed_layers), *(row.exit_layer for row in batch.rows))
        if computed_layers != list(range(layer_count)):
            self._fail("provenance", f"microbatch {batch.microbatch_id} ran {computed_layers}")

    def _get_owner_nodes(self, plans, routes):
        """Return each layer's owners on `routes`, or nothing if any owner in `plans` has failed."""
        term, owners = get_term(plans[-1]), defaultdict(list)
        for plan in plans:
            for stage in get_all_stages(plan):
                machine = self._pool.machines[stage.node]
                node = machine.node
                if not node or machine.incarnation != plan.incarnations[stage.node]:
                    return {}
                if get_term(node.plans[-1]) != term or (term, stage.node) in self._evictions:
                    return {}
            for route in routes:
                for layer, name in get_owners(get_route_stages(plan, route)).items():
                    owners[layer].append(self._pool.machines[name].node)
        return {} if self.is_revoked(plans[-1]) else owners

    def _check_layer(self, layer, nodes, lengths, owners_name="the owners"):
        """One of `nodes` must have the weights, and one each of `lengths`, by sequence id."""
        if not any(layer in node.layers for node in nodes):
            self._fail("make-before-break", f"{owners_name} of layer {layer} lack its weights")
        sequence_ids = list(lengths)
        present_lengths = [node.caches.get_lengths(layer, sequence_ids) for node in nodes]
        for sequence_id, *present in zip(sequence_ids, *present_lengths, strict=True):
            if max(present) < lengths[sequence_id]:
                description = f"{owners_name} of layer {layer} lack cache of sequence {sequence_id}"
                self._fail("make-before-break", description)

    def _check_ownership(self, controller):
        """P6: unless an owner has failed, the live owners hold all weights and committed cache.

        Those of the decode route hold all that is not on its way from the prompt route.
        """
        plans, scheduler = controller.epochs.live_plans, controller.scheduler
        if controller.phase is not Phase.RUNNING:
            return
        lengths = {c.sequence_id: c.committed_length for c in scheduler.get_trusted_caches()}
        prompts = [s for s in scheduler.admitted.values() if s.needs_handover]
        prompt_lengths = {s.sequence_id: lengths.pop(s.sequence_id) for s in prompts}
        for layer, nodes in self._get_owner_nodes(plans, [Route.DECODE]).items():
            self._check_layer(layer, nodes, lengths)
        for sequence in prompts:  # a revoked owner may have had the only copy of these
            handover = scheduler.handovers.entries.get(sequence)
            if sequence.is_interrupted or (handover and handover.timeout_s < HANDOVER_TIMEOUT_S):
                del prompt_lengths[sequence.sequence_id]
        for layer, nodes in self._get_owner_nodes(plans, Route).items():
            self._check_layer(layer, nodes, prompt_lengths)
        self._check_prompt_owners(plans, prompt_lengths.keys())

    def _check_prompt_owners(self, plans, sequence_ids):
        """P6: a live prompt owner has what that route computed of each sequence still on it."""
        term = get_term(plans[-1])
        self._prompt_route_ends = {
            key: end
            for key, end in self._prompt_route_ends.items()
            if key[0] != term or (plans[0].prompt_stages and key[2] in sequence_ids)
        }
        owners = self._get_owner_nodes(plans, [Route.PROMPT])
        for (end_term, layer, sequence_id), end in self._prompt_route_ends.items():
            if owners and end_term == term:
                self._pool.counts["prompt_owner_check"] += 1
                self._check_layer(layer, owners[layer], {sequence_id: end}, "the prompt owners")
