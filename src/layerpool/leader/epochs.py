"""The life of a pipeline's plans: written, live, settled or revoked. No I/O."""

from __future__ import annotations

from collections import deque
from collections.abc import Collection
from itertools import groupby
from typing import Literal

from msgspec.structs import replace

from layerpool.leader.failure_reasons import describe_unreachable
from layerpool.leader.members import Member
from layerpool.leader.settlement import Settlement
from layerpool.protocol.epochs import Stamp, get_owned_layers
from layerpool.protocol.plans import Holding, Plan, Stage, get_owners
from layerpool.protocol.routes import Route, get_all_stages, get_route_stages
from layerpool.protocol.status import Cutover, LayerMove
from layerpool.scheduler.scheduler import Scheduler

MAX_CUTOVER_HISTORY_COUNT = 100
MAX_LIVE_PLAN_COUNT = 16
"""Allows a cutover each second while two settlements wait for the prompt route to drain."""


def find_layer_moves(previous: Plan, plan: Plan) -> tuple[LayerMove, ...]:
    """Return the ranges of layers whose owners differ between `previous` and `plan`.

    A plan without a prompt route computes its prompts on the owners of the decode route.
    """
    moves = []
    for route in Route if previous.prompt_stages or plan.prompt_stages else [Route.DECODE]:
        sources = get_owners(get_route_stages(previous, route) or previous.stages)
        destinations = get_owners(get_route_stages(plan, route) or plan.stages)
        pairs = {layer: (sources[layer], node) for layer, node in destinations.items()}
        for (source, destination), group in groupby(pairs, pairs.__getitem__):
            if source != destination:
                layers = list(group)
                name: Literal["decode", "prompt"] = "prompt" if route is Route.PROMPT else "decode"
                moves.append(LayerMove(layers[0], layers[-1] + 1, source, destination, name))
    return tuple(moves)


class EpochManager:
    """A planned cutover leaves earlier plans live until a `Settlement` has retired them."""

    def __init__(self, identity: Stamp, stored_plan: Plan | None) -> None:
        self.live_plans: tuple[Plan, ...] = ()
        self.pending_plan: Plan | None = None  # being written to the store
        self.last_plan = stored_plan
        self.last_change_s = 0.0
        self.settlement: Settlement | None = None
        self.cutovers: deque[Cutover] = deque(maxlen=MAX_CUTOVER_HISTORY_COUNT)
        self.max_epoch = max(identity.epoch, stored_plan.epoch if stored_plan else 0)
        self._pipeline_id = identity.pipeline_id
        self._leader = identity.node
        self._leader_incarnation = identity.incarnation

    @property
    def stages(self) -> tuple[Stage, ...]:
        return self.last_plan.stages if self.last_plan else ()

    @property
    def prompt_stages(self) -> tuple[Stage, ...]:
        return self.last_plan.prompt_stages if self.last_plan else ()

    def propose_plan(
        self,
        stages: tuple[Stage, ...],
        prompt_stages: tuple[Stage, ...],
        incarnations: dict[str, int],
        reason: str,
        first_microbatch_id: int | None,
        members: Collection[Member],
        min_prompt_microbatch_id: int | None = None,
    ) -> Plan:
        """Create and return the pending plan, with a new epoch.

        Without `first_microbatch_id`, the plan revokes all earlier epochs.

        With `min_prompt_microbatch_id`, it revokes their prompt routes. Its epoch is above every
        worker's too, in case the store was restored from a backup.
        """
        stamps = [member.report.stamp for member in members if member.report.stamp]
        known_epochs = [stamp.epoch for stamp in stamps if stamp.pipeline_id == self._pipeline_id]
        self.max_epoch = epoch = max([self.max_epoch, *known_epochs]) + 1
        is_revocation = first_microbatch_id is None
        if min_prompt_microbatch_id is None and not is_revocation:
            min_prompt_microbatch_id = self.live_plans[-1].min_prompt_microbatch_id
        self.pending_plan = Plan(
            pipeline_id=self._pipeline_id,
            epoch=epoch,
            revocation_epoch=epoch if is_revocation else self.live_plans[-1].revocation_epoch,
            first_microbatch_id=first_microbatch_id or 0,
            leader=self._leader,
            leader_incarnation=self._leader_incarnation,
            stages=stages,
            prompt_stages=prompt_stages,
            incarnations=incarnations,
            reason=reason,
            min_prompt_microbatch_id=min_prompt_microbatch_id or 0,
        )
        return self.pending_plan

    def activate_plan(self, now_s: float, unix_time_s: float) -> Plan:
        """Make the pending plan live, and return it. It must be durable."""
        plan, self.pending_plan = self.pending_plan, None
        assert plan is not None
        if self.last_plan and self.last_plan.stages:
            moves = find_layer_moves(self.last_plan, plan)
            moved_count = len(
                {key for move in moves for key in range(move.start_layer, move.end_layer)}
            )
            self.cutovers.append(
                Cutover(
                    plan.pipeline_id,
                    plan.epoch,
                    unix_time_s,
                    plan.reason,
                    moved_count,
                    plan.is_revocation,
                    moves,
                )
            )
        if plan.is_revocation:
            self.live_plans, self.settlement = (), None
        elif plan.min_prompt_microbatch_id > self.live_plans[-1].min_prompt_microbatch_id:
            self.live_plans = tuple(replace(old, prompt_stages=()) for old in self.live_plans)
            self.settlement = None
        self.live_plans += (plan,)
        self.last_plan, self.last_change_s = plan, now_s
        return plan

    def is_planned_owner(self, name: str) -> bool:
        """Return whether the last stored plan decodes on that node, even in an earlier process."""
        return any(stage.node == name for stage in self.stages)

    def get_pinned_layers(self, member: Member, route: Route | None = None) -> frozenset[int]:
        plans = [*self.live_plans, *filter(None, [self.pending_plan])]
        return get_owned_layers(plans, member.name, member.incarnation, route)

    def get_pinned_holdings(self, member: Member) -> tuple[Holding, ...]:
        """Return the holdings that the pinned layers of `member` require.

        A layer that is pinned only on the prompt route needs its weights, and no replica.
        """
        decode_layers = self.get_pinned_layers(member, Route.DECODE)
        layers = sorted(self.get_pinned_layers(member))
        return tuple(Holding(layer, layer in decode_layers) for layer in layers)

    def find_failed_owner(self, healthy: dict[str, Member], route: Route) -> str | None:
        """Describe an owner on `route`, in a live plan, that cannot run its stage."""
        for plan in self.live_plans:
            for stage in get_route_stages(plan, route):
                member = healthy.get(stage.node)
                if member is None or member.incarnation != plan.incarnations[stage.node]:
                    return describe_unreachable(stage.node)
                is_current = plan is self.last_plan and member.has_acknowledged(plan.epoch)
                if is_current and not member.holds_layers(stage.layers):
                    return f"{stage.node} lost a layer"
        return None

    def settle_plans(
        self, now_s: float, scheduler: Scheduler, healthy: dict[str, Member], serial: int
    ) -> None:
        """Advance the settlement, and drop the live plans that it has superseded.

        All owners must be healthy. `serial` is that of the last assignment to any worker.
        """
        if len(self.live_plans) < 2:
            return
        settlement = self.settlement or Settlement(self.live_plans[-1].epoch, now_s)
        self.settlement = settlement
        plans = [plan for plan in self.live_plans if plan.epoch <= settlement.epoch]
        owners = {healthy[stage.node] for plan in plans for stage in get_all_stages(plan)}
        if settlement.advance_step(now_s, scheduler, owners, serial):
            self.live_plans, self.settlement = self.live_plans[len(plans) - 1 :], None
