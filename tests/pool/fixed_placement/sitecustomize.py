"""On PYTHONPATH, replaces a coordinator's placement: desk-0 decodes, and two nodes take prompts.

The replicas retain every finished sequence, and the prompt route may hold two contexts.
"""

import dataclasses
import sys


def fix_placement():
    from layerpool.leader.placement import PlannerAdapter
    from layerpool.models import interface
    from layerpool.protocol.plans import Holding, Stage
    from layerpool.scheduler.prefixes import PrefixCache
    from layerpool.scheduler.prompt_route import PromptRoutePolicy
    from layerpool.scheduler.selection import PrefillSelector

    stages = (Stage("desk-0", 0, 8),)
    prompt_stages = (Stage("desk-1", 0, 4), Stage("desk-2", 4, 8))
    decide_placement = PlannerAdapter.decide_placement

    def decide_fixed_placement(adapter, now_s, healthy, needs_recovery):
        decision = decide_placement(adapter, now_s, healthy, needs_recovery)
        is_loaded, holdings = len(healthy) == 3, dict(decision.holdings)
        for stage in stages + prompt_stages:
            if member := healthy.get(stage.node):
                holdings[stage.node] = tuple(Holding(i, stage in stages) for i in stage.layers)
                is_loaded &= member.report.loaded_layers.issuperset(stage.layers)
        decision = dataclasses.replace(decision, fits=True, holdings=holdings)
        if is_loaded and needs_recovery:
            return dataclasses.replace(decision, stages=stages, prompt_stages=prompt_stages)
        return dataclasses.replace(decision, stages=(), prompt_stages=())

    def accept_sequence(policy, sequence):
        return policy.timing is not None and sequence.issued_length < sequence.prompt_route_end

    for owner, name, value in (
        (PlannerAdapter, "decide_placement", decide_fixed_placement),
        (PlannerAdapter, "count_pending_layers", lambda adapter, members: 0),
        (PromptRoutePolicy, "accepts_sequence", accept_sequence),
        (PrefillSelector, "_select_overflow", lambda selector, backlog, rate: None),
        (PrefixCache, "get_retention_limit", lambda prefixes, used_token_count: sys.maxsize),
        (interface, "MIN_PROMPT_CACHE_TOKENS", 0),
    ):
        if not hasattr(owner, name):
            raise AttributeError(f"{owner.__name__} has no attribute {name}")
        setattr(owner, name, value)


if "coordinator" in sys.orig_argv:
    try:
        fix_placement()
    except (AttributeError, ImportError) as error:  # `site` would print it and continue
        sys.exit(f"cannot fix the placement: {error}")
