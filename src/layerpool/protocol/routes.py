"""The routes of a plan: contiguous partitions of the layers that run side by side."""

from __future__ import annotations

from enum import IntEnum

from layerpool.protocol.plans import Plan, Stage

MIN_PROMPT_SHARE = 0.05
"""Of a decode owner's time. The leader leaves prompts more, by issuing fewer microbatches."""


class Route(IntEnum):
    DECODE = 0  # samples every token, and computes the prompts that `PROMPT` does not
    PROMPT = 1  # computes prompts and replays in large chunks, and samples first tokens


class Lane(IntEnum):
    """The microbatches of one lane pass each stage in the order of their ids."""

    DECODE = 0
    PROMPT = 1
    SHORT_PROMPT = 2  # small chunks on the prompt route, which bypass those of `PROMPT`

    @property
    def route(self) -> Route:
        return Route.PROMPT if self else Route.DECODE


def get_route_stages(plan: Plan, route: Route) -> tuple[Stage, ...]:
    return plan.prompt_stages if route is Route.PROMPT else plan.stages


def get_all_stages(plan: Plan) -> tuple[Stage, ...]:
    return plan.stages + plan.prompt_stages


def is_microbatch_void(plan: Plan, microbatch_id: int, route: Route) -> bool:
    """Return whether a revocation of the prompt route, up to `plan`, discarded the microbatch."""
    return route is Route.PROMPT and microbatch_id < plan.min_prompt_microbatch_id


def get_route_stage(plan: Plan, route: Route, layer: int) -> Stage | None:
    stages = get_route_stages(plan, route)
    return next((stage for stage in stages if stage.start_layer <= layer < stage.end_layer), None)
