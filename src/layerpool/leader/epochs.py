"""The life of a pipeline's plans: written, live, settled or revoked. No I/O."""

from __future__ import annotations

from collections import deque
from collections.abc import Collection
from itertools import groupby
from typing import Literal

from layerpool.leader.members import Member
from layerpool.protocol.epochs import Stamp, get_owned_layers
from layerpool.protocol.plans import Plan, Stage, get_owners
from layerpool.protocol.routes import Route, get_all_stages, get_route_stages
from layerpool.protocol.status import Cutover, LayerMove
from layerpool.scheduler.scheduler import Scheduler

MAX_CUTOVER_HISTORY_COUNT = 100
MAX_LIVE_PLAN_COUNT = 8


def find_layer_moves(previous: Plan, plan: Plan) -> tuple[LayerMove, ...]:
    """A plan without a prompt route computes its prompts on the owners of the decode route."""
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
    """A planned cutover leaves earlier plans live until it has settled, in three steps.

    1. All owners know the new plan, so later microbatches use it alone.
    2. All earlier microbatches are committed, so previous owners write no more cache.
    3. The new owners confirm that they have all that the previous owners wrote; on the prompt
       route, only of the sequences that are still on it.
    """

    def __init__(self, identity: Stamp, stored_plan: Plan | None) -> None:
        self.live_plans: tuple[Plan, ...] = ()
        self.pending_plan: Plan | None = None  # being written to the store
        self.last_plan = stored_plan
        self.last_change_s = 0.0
        self.catch_up_serial = 0  # step 3 needs an assignment from this serial on; 0 before that
        self.cutovers: deque[Cutover] = deque(maxlen=MAX_CUTOVER_HISTORY_COUNT)
        self.max_epoch = max(identity.epoch, stored_plan.epoch if stored_plan else 0)
        self._pipeline_id = identity.pipeline_id
        self._leader = identity.node
        self._leader_incarnation = identity.incarnation
        self._drain_microbatch_id: int | None = None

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
    ) -> Plan:
        """Without `first_microbatch_id`, the plan revokes all earlier epochs.

        Its epoch is above every worker's too, in case the store was restored from a backup.
        """
        stamps = [m.report.stamp for m in members if m.report.stamp]
        known_epochs = [stamp.epoch for stamp in stamps if stamp.pipeline_id == self._pipeline_id]
        self.max_epoch = epoch = max([self.max_epoch, *known_epochs]) + 1
        is_revocation = first_microbatch_id is None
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
        )
        return self.pending_plan

    def activate_plan(self, now_s: float, unix_time_s: float) -> Plan:
        """The pending plan is durable."""
        plan, self.pending_plan = self.pending_plan, None
        assert plan is not None
        if self.last_plan and self.last_plan.stages:
            moves = find_layer_moves(self.last_plan, plan)
            moved_count = len({key for m in moves for key in range(m.start_layer, m.end_layer)})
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
        self.live_plans = (plan,) if plan.is_revocation else (*self.live_plans, plan)
        self.last_plan, self.last_change_s = plan, now_s
        self._drain_microbatch_id, self.catch_up_serial = None, 0
        return plan

    def get_pinned_layers(self, member: Member, route: Route | None = None) -> frozenset[int]:
        plans = [*self.live_plans, *filter(None, [self.pending_plan])]
        return get_owned_layers(plans, member.name, member.incarnation, route)

    def find_failed_owner(self, healthy: dict[str, Member]) -> str | None:
        """Return a description of an owner in a live plan that cannot run its stage."""
        for plan in self.live_plans:
            for stage in get_all_stages(plan):
                member = healthy.get(stage.node)
                if member is None or member.incarnation != plan.incarnations[stage.node]:
                    return f"{stage.node} is unreachable"
                report = member.report
                # A new decode owner's prompt cache becomes a replica when its running job ends.
                cached_layers = report.prompt_cache_layers.union(report.cached_token_counts)
                has_layers = (cached_layers & report.loaded_layers).issuperset(stage.layers)
                if plan is self.last_plan and self._has_acknowledged(member) and not has_layers:
                    return f"{stage.node} lost a layer"
        return None

    def settle_plans(self, scheduler: Scheduler, healthy: dict[str, Member], serial: int) -> None:
        """Advance the three steps. All owners must be healthy; `serial` is the last one sent."""
        if len(self.live_plans) < 2:
            return
        owners = [healthy[s.node] for plan in self.live_plans for s in get_all_stages(plan)]
        if self._drain_microbatch_id is None:
            if not all(map(self._has_acknowledged, owners)):
                return
            self._drain_microbatch_id = scheduler.next_microbatch_id
        if not self.catch_up_serial:
            if min(scheduler.in_flight, default=scheduler.next_microbatch_id) >= (
                self._drain_microbatch_id
            ):
                self.catch_up_serial = serial + 1
        elif all(member.report.catch_up_serial >= self.catch_up_serial for member in owners):
            self.live_plans = self.live_plans[-1:]

    def _has_acknowledged(self, member: Member) -> bool:
        stamp = member.report.stamp
        return (
            member.is_following and stamp is not None and stamp.epoch == self.live_plans[-1].epoch
        )
