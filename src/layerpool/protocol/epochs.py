"""Fencing: the one check that every frame passes, at each hop and at commit."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from enum import Enum

import msgspec

from layerpool.protocol.plans import Plan, Stage
from layerpool.protocol.routes import (
    Route,
    get_all_stages,
    get_route_stage,
    get_route_stages,
    is_microbatch_void,
)

LEADER_LAYER = -1
"""The leader supplies the input of layer 0, so it counts as the owner of the layer before it."""


class Stamp(msgspec.Struct, frozen=True, array_like=True):
    """Identifies the sender of a frame and the newest epoch that it knew."""

    pool_id: str
    pipeline_id: int
    epoch: int
    node: str
    incarnation: int


class Verdict(Enum):
    ACCEPT = "accept"
    WAIT = "wait"  # the sender's epoch has not reached the receiver yet
    REJECT = "reject"


def validate_stamp(
    stamp: Stamp,
    pool_id: str,
    live_plans: Sequence[Plan],
    layers: Iterable[int] = (),
    route: Route | None = None,
) -> Verdict:
    """Check that the sender's epoch is not revoked and that it owns each of `layers` on `route`.

    Without `route`, an owner on any route is accepted, as all of them write the layer's cache.
    `live_plans` are the current plan, last, and its predecessors that still have work in flight.
    """
    if stamp.pool_id != pool_id:
        return Verdict.REJECT
    if not live_plans:
        return Verdict.WAIT
    current = live_plans[-1]
    if stamp.pipeline_id != current.pipeline_id or stamp.epoch < current.revocation_epoch:
        return Verdict.REJECT
    if stamp.epoch > current.epoch:
        return Verdict.WAIT
    unowned_layers = set(layers)
    node, incarnation = stamp.node, stamp.incarnation
    for plan in reversed(live_plans):  # the newest usually decides
        if not unowned_layers:
            break
        if plan.epoch > stamp.epoch:
            continue
        if node == plan.leader and incarnation == plan.leader_incarnation:
            unowned_layers.discard(LEADER_LAYER)
        if plan.incarnations.get(node) == incarnation:
            for stage in get_all_stages(plan) if route is None else get_route_stages(plan, route):
                if stage.node == node:
                    unowned_layers.difference_update(stage.layers)
    return Verdict.REJECT if unowned_layers else Verdict.ACCEPT


def find_stage(
    live_plans: Sequence[Plan], microbatch_id: int, layer: int, route: Route = Route.DECODE
) -> Stage | None:
    """Return the stage that runs `layer` for a microbatch, by the newest plan that applies to it.

    A plan without that stage on `route` leaves the microbatch on the previous plan.
    """
    if is_microbatch_void(live_plans[-1], microbatch_id, route):
        return None
    for plan in reversed(live_plans):
        if plan.first_microbatch_id <= microbatch_id and (
            stage := get_route_stage(plan, route, layer)
        ):
            return stage
    return None


def get_owned_layers(
    plans: Iterable[Plan], node: str, incarnation: int, route: Route | None = None
) -> frozenset[int]:
    """Return the layers on `route`, or on any route, in any of `plans`."""
    return frozenset(
        layer
        for plan in plans
        for stage in (get_all_stages(plan) if route is None else get_route_stages(plan, route))
        if stage.node == node and plan.incarnations[node] == incarnation
        for layer in stage.layers
    )
