"""Ranks what each node should hold: owned layers, the target's, standbys, then what it has."""

from __future__ import annotations

from layerpool.planner.cost_model import Stages
from layerpool.planner.memory import fit_holdings
from layerpool.planner.snapshot import Snapshot, get_layers
from layerpool.planner.standbys import Standbys, get_distance
from layerpool.protocol.plans import Holding
from layerpool.settings import StandbyMode

Holdings = dict[str, tuple[Holding, ...]]


def compose_holdings(
    snapshot: Snapshot,
    cutover: Stages,
    target: Stages,
    standbys: Standbys,
    standby_mode: StandbyMode,
    keeps_surplus_cache: bool,
    releases_owned: bool,
) -> Holdings:
    """Return each node's holdings in transfer order.

    `keeps_surplus_cache` keeps following the cache of copies that are no longer standbys.
    `releases_owned` lets the layers of `view.stages` compete for memory with the target's.
    """
    view = snapshot.view
    next_layers, target_layers = get_layers(cutover), get_layers(target)
    holdings = {}
    for name, node in view.nodes.items():
        owned = snapshot.owned_layers.get(name, range(0))
        required = {*next_layers.get(name, ()), *view.pinned_layers.get(name, ())}
        if not releases_owned:
            required.update(owned)
        expected = target_layers.get(name, range(0))
        anchor = next_layers.get(name) or owned or expected
        candidates = [
            Holding(layer, is_urgent=True)
            for layer in sorted(expected, key=lambda layer: get_distance(layer, anchor))
        ]
        if releases_owned:
            candidates += [Holding(layer) for layer in owned if layer in node.loaded_layers]
        is_retained = name in snapshot.usable_nodes or bool(required) or view.needs_recovery
        if is_retained and standby_mode != "off":
            warm = snapshot.warm_layers[name] if keeps_surplus_cache else frozenset()
            surplus = sorted(node.loaded_layers, key=lambda i: (get_distance(i, anchor), i))
            cover = snapshot.cover.get(name, frozenset()) & snapshot.warm_layers[name]
            candidates += [Holding(layer) for layer in surplus if layer in cover]
            # In a recovery, new standbys would delay the transfers that service waits for.
            is_halted = view.needs_recovery and view.stages and not cutover
            candidates += [
                holding
                for holding in standbys.holdings.get(name, ())
                if holding.layer in node.loaded_layers or not is_halted
            ]
            candidates += [Holding(layer) for layer in surplus if layer in warm]
            candidates += [Holding(layer, has_cache=False) for layer in surplus]
        holdings[name] = fit_holdings(
            snapshot.manifest, node.memory_bytes, snapshot.token_count, required, candidates
        )
    return holdings
