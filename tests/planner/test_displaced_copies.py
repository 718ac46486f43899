"""Moves that wait for the memory of second copies, or for the transfers of other moves."""

from dataclasses import replace

import numpy as np
import pytest

from layerpool.planner.holdings import claim_plan, claim_replicas, fit_claims
from layerpool.planner.interface import Routes
from layerpool.planner.objectives import create_target_scorer
from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.target import Target
from layerpool.protocol.plans import create_stages
from tests.planner.pools import Pool


def create_routes(indexes):
    return Routes(create_stages(f"node-0{index}" for index in indexes))


def create_snapshot(owners, standbys, speeds=(1, 1, 1)):
    """Each string has a node's index by layer. Standbys have the cache and the file, "-" none."""
    snapshot = Pool([(speed, 64) for speed in speeds], len(owners), 64).run(20).planner._snapshot
    nodes = {}
    for name, node in snapshot.view.nodes.items():
        owned, followed = (
            frozenset(layer for layer, index in enumerate(indexes) if index == name[-1])
            for indexes in (owners, standbys)
        )
        nodes[name] = replace(
            node,
            loaded_layers=owned,
            disk_layers=owned | followed,
            cache_backlogs=dict.fromkeys(owned | followed, 0),
        )
    stages = create_routes(owners).decode
    view = replace(snapshot.view, nodes=nodes, stages=stages, prompt_stages=(), pinned_holdings={})
    return replace(snapshot, view=view)


@pytest.mark.parametrize(("target_owners", "is_urgent"), [("011122", True), ("001122", False)])
def test_the_replacement_of_a_copy_on_a_receiver_has_the_urgency_of_the_target(
    target_owners, is_urgent
):
    snapshot = create_snapshot("001122", "220011")
    plan = snapshot.model.encode_routes(create_routes(target_owners))
    target = claim_plan(snapshot, plan, is_urgent=True, is_required=False)
    standbys = [{layer: f"node-0{index}" for layer, index in enumerate("220010")}]
    no_evictions = np.zeros_like(snapshot.is_cached)
    is_guarded = np.zeros(6, bool)
    claims = claim_replicas(
        snapshot, target, standbys, snapshot.is_usable, True, no_evictions, is_guarded, True
    )
    replacement = next(h for h in fit_claims(snapshot, claims)["node-00"] if h.layer == 5)
    assert replacement.is_urgent == is_urgent


@pytest.mark.parametrize(
    ("standbys", "may_evict"), [("222220000111", False), ("----20000111", True)]
)
def test_a_small_gain_takes_the_memory_of_copies_only_if_several_layers_have_none(
    standbys, may_evict
):
    snapshot = create_snapshot("000001111222", standbys)
    target = Target(PlannerParameters())
    target.routes = create_routes("000011112222")
    target.standbys = [{i: f"node-0{index}" for i, index in enumerate(standbys) if index != "-"}]
    target.record_snapshot(0.0, snapshot, has_event=True)
    assert 0.025 < target.predict_gain() < 0.4
    assert target.may_evict == may_evict


def test_the_layer_of_an_overdue_drain_goes_to_its_standby_although_another_move_takes_longer():
    snapshot = create_snapshot("011111222", "1--------", speeds=(1, 1, 1, 1))
    nodes = snapshot.view.nodes | {"node-00": replace(snapshot.nodes[0], is_leaving=True)}
    snapshot = replace(snapshot, view=replace(snapshot.view, nodes=nodes))
    snapshot = replace(snapshot, is_usable=~snapshot.is_leaving)
    target, advantages = Target(PlannerParameters()), []
    for time_s in (0, 1.5 * PlannerParameters().drain_timeout_s):
        target.record_snapshot(time_s, snapshot, has_event=True)
        score_routes = create_target_scorer(target).score_routes
        standby_score, download_score = (
            score_routes(create_routes(first + "11333222")) for first in "12"
        )
        advantages.append(standby_score - download_score)
    assert advantages[1] > advantages[0] + 0.1
