"""The seeded faults under random changes of the routes, and random deferral of prompt rows."""

import asyncio
import dataclasses
import random

import pytest
from msgspec.structs import replace

from layerpool.leader.capacity import CapacityTracker
from layerpool.leader.epochs import EpochManager
from layerpool.leader.placement import PlannerAdapter
from layerpool.leader.reconciler import Reconciler
from layerpool.leader.settlement import SettlementStep
from layerpool.models import interface
from layerpool.protocol.plans import Stage, get_owners
from layerpool.protocol.routes import Route
from layerpool.scheduler import delays, prompt_route
from layerpool.scheduler.handover import HandoverTable
from layerpool.simulation.clock import InvariantError
from layerpool.worker.cache.cache_set import CacheSet
from layerpool.worker.deferral import SlowdownDetector
from layerpool.worker.replication.publisher import CachePublisher
from tests.scheduler.pipeline import change_capacity
from tests.simulation.model import FULL_LAYER_BYTES
from tests.simulation.pool import SimulatedPool
from tests.simulation.scattering import scatter_layers

SEED_COUNT = 40
REGRESSION_SEEDS = (265, 315)
MAX_DETECTION_SEED_COUNT = 100
CHANGE_PROBABILITY = 0.05  # per decision
SWITCH_PROBABILITY = 0.03  # per decision and prompt layer: between a replica and a prompt cache


def draw_route(generator, layers_by_node, layer_count):
    """Return a random contiguous partition within `layers_by_node`, or () if the draws fail."""
    for _ in range(10):
        stages, unused, start = [], dict(layers_by_node), 0
        while names := sorted(name for name, layers in unused.items() if start in layers):
            name, end = generator.choice(names), start + 1
            while end in unused[name] and generator.random() < 0.8:
                end += 1
            stages.append(Stage(name, start, end))
            del unused[name]
            start = end
        if start == layer_count:
            return tuple(stages)
    return ()


def find_computable_layers(member, decision):
    """Return the loaded layers that `member` has memory to own on either route."""
    report = member.report
    holdings = (decision.holdings.get(member.name) if decision.fits else member.holdings) or ()
    layers = {h.layer for h in holdings if h.has_weights}.intersection(report.loaded_layers)
    if len(holdings) * FULL_LAYER_BYTES > report.usable_memory_bytes:
        cached_layers = report.prompt_cache_layers.union(report.cached_token_counts)
        layers &= {h.layer for h in holdings if h.has_cache} & cached_layers
    return layers


def randomize_prompt_holdings(monkeypatch, seed):
    """Take the replicas of random layers that their node owns only on the prompt route."""
    generator, complete_holdings = random.Random(f"holdings {seed}"), Reconciler._complete_holdings
    decide_placement, is_prompt_only = PlannerAdapter.decide_placement, {}

    def switch_randomly(adapter, *arguments):
        for key in is_prompt_only:
            is_prompt_only[key] ^= generator.random() < SWITCH_PROBABILITY
        return decide_placement(adapter, *arguments)

    def get_random_holdings(reconciler, member, holdings, is_pinned):
        layers = reconciler._epochs.get_pinned_layers(member)
        layers -= reconciler._epochs.get_pinned_layers(member, Route.DECODE)
        for layer in sorted(layers):
            is_prompt_only.setdefault((member.name, layer), generator.random() < 0.7)
        return tuple(
            replace(holding, has_cache=False)
            if is_pinned and holding.layer in layers and is_prompt_only[member.name, holding.layer]
            else holding
            for holding in complete_holdings(reconciler, member, holdings, is_pinned)
        )

    monkeypatch.setattr(PlannerAdapter, "decide_placement", switch_randomly)
    monkeypatch.setattr(Reconciler, "_complete_holdings", get_random_holdings)
    monkeypatch.setattr(interface, "MIN_PROMPT_CACHE_TOKENS", 0)


def override_routes(monkeypatch, generator):
    """Draw the routes at random, within the holdings that the planner has chosen."""
    decide_placement = PlannerAdapter.decide_placement

    def decide_randomly(adapter, now_s, healthy, needs_recovery):
        decision = decide_placement(adapter, now_s, healthy, needs_recovery)
        stages, prompt_stages = adapter._epochs.stages, adapter._epochs.prompt_stages
        layers_by_node = {
            name: find_computable_layers(member, decision)
            for name, member in healthy.items()
            if not member.report.is_paused and name not in adapter._views.leaving_nodes
        }
        is_held = all(layers_by_node.get(s.node, set()) >= set(s.layers) for s in prompt_stages)
        is_due = not is_held or generator.random() < CHANGE_PROBABILITY
        if not decision.stages and (needs_recovery or not is_due):
            return decision
        new_stages = decision.stages or stages
        if generator.random() < 0.7:  # prefer prompt owners that may do without a replica
            for layer, name in get_owners(new_stages).items():
                if any(layer in v for k, v in layers_by_node.items() if k != name):
                    layers_by_node.get(name, set()).discard(layer)
        new_prompt_stages = draw_route(
            generator, layers_by_node, stages[-1].end_layer if stages else -1
        )
        if not decision.stages and is_held and prompt_stages and generator.random() < 0.3:
            new_stages, new_prompt_stages = prompt_stages, stages
        elif generator.random() < 0.15:
            new_prompt_stages = ()
        if not decision.stages and (new_stages, new_prompt_stages) == (stages, prompt_stages):
            return decision
        return dataclasses.replace(decision, stages=new_stages, prompt_stages=new_prompt_stages)

    monkeypatch.setattr(PlannerAdapter, "decide_placement", decide_randomly)


def randomize_routes(monkeypatch, pool):
    generator = random.Random(pool.seed)
    update_capacity = CapacityTracker.update_capacity
    requires_deferral = SlowdownDetector.requires_deferral
    if pool.is_scattered:
        scatter_layers(monkeypatch, generator, pool.model.manifest.layer_count)
    else:
        override_routes(monkeypatch, generator)

    def update_both_timings(tracker, *arguments, **options):
        update_capacity(tracker, *arguments, **options)
        change_capacity(tracker._scheduler, prompt_timing=tracker._scheduler.capacity.timing)

    def defer_randomly(detector, microbatches):
        return requires_deferral(detector, microbatches) or generator.random() < 0.05

    monkeypatch.setattr(SlowdownDetector, "requires_deferral", defer_randomly)
    monkeypatch.setattr(CapacityTracker, "update_capacity", update_both_timings)
    monkeypatch.setattr(prompt_route, "MAX_DECODE_ROW_TOKENS", 2)
    monkeypatch.setattr(prompt_route, "MIN_MOVED_TOKENS", 2)
    monkeypatch.setattr(delays, "MAX_MIN_CHUNK_TOKENS", 8)
    randomize_prompt_holdings(monkeypatch, pool.seed)


def run_with_random_routes(monkeypatch, seed, is_scattered=False):
    """Return the pool, whose counts include the handovers."""
    pool = SimulatedPool(seed, is_scattered)
    pop_finished = HandoverTable.pop_finished

    def count_handovers(table, *arguments):
        finished = pop_finished(table, *arguments)
        for sequence, length in finished:
            pool.counts["handover" if length == sequence.handover_length else "expired"] += 1
        return finished

    with monkeypatch.context() as patch:
        randomize_routes(patch, pool)
        patch.setattr(HandoverTable, "pop_finished", count_handovers)
        pool.run()
    return pool


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, 10))
def test_invariants_hold_while_routes_change(monkeypatch, first_seed):
    pools = [run_with_random_routes(monkeypatch, first_seed + offset) for offset in range(10)]
    assert sum(pool.counts["handover"] for pool in pools)
    assert sum(pool.counts["deferred_microbatch"] for pool in pools)
    assert sum(pool.counts["prompt_cache_layer"] for pool in pools)


@pytest.mark.parametrize("seed", REGRESSION_SEEDS)
def test_pipeline_that_cannot_run_frees_the_cache_of_its_lost_microbatches(monkeypatch, seed):
    assert run_with_random_routes(monkeypatch, seed).counts["token"]


def retire_prompt_route_before_catch_up(monkeypatch):
    settle_plans = EpochManager.settle_plans

    def settle_early(manager, *arguments):
        settle_plans(manager, *arguments)
        if manager.settlement and manager.settlement.step is SettlementStep.CATCHING_UP:
            manager.live_plans, manager.settlement = manager.live_plans[-1:], None

    monkeypatch.setattr(EpochManager, "settle_plans", settle_early)


def delay_cache_updates(monkeypatch):
    """Otherwise a catch-up's last update nearly always arrives before the leader's next tick."""
    send_next_update = CachePublisher._send_next_update

    async def send_late(publisher, *arguments):
        await asyncio.sleep(0.3)
        await send_next_update(publisher, *arguments)

    monkeypatch.setattr(CachePublisher, "_send_next_update", send_late)


def expect_violation(monkeypatch, message_start):
    with pytest.raises(InvariantError, match=f"^{message_start}"):
        for seed in range(MAX_DETECTION_SEED_COUNT):
            run_with_random_routes(monkeypatch, seed)


def test_retiring_an_owner_before_its_cache_is_copied_is_detected(monkeypatch):
    delay_cache_updates(monkeypatch)
    retire_prompt_route_before_catch_up(monkeypatch)
    expect_violation(monkeypatch, "make-before-break:")


def test_prompt_cache_that_frees_nothing_is_detected(monkeypatch):
    def apply_list_only(caches, *arguments):
        caches.demand.apply_list(*arguments)

    monkeypatch.setattr(CacheSet, "release_prompts", apply_list_only)
    expect_violation(monkeypatch, "prompt cache:")
