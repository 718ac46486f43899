"""The one place that enforces memory limits and the last-copy rule on what each node holds."""

from __future__ import annotations

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from layerpool.planner.memory import fit_holdings
from layerpool.planner.plan_batch import Routes
from layerpool.planner.replay import get_lost_end_layer
from layerpool.planner.snapshot import Snapshot, is_reachable
from layerpool.planner.standbys import Standbys
from layerpool.protocol.plans import Holding

Holdings = dict[str, tuple[Holding, ...]]


def _sort_by_distance(layers: Iterable[int], anchors: Collection[int]) -> list[int]:
    """A node can use a new layer only together with those between it and its stage."""
    return sorted(layers, key=lambda i: (min((abs(i - a) for a in anchors), default=0), i))


def _find_first_layers(snapshot: Snapshot, layers: Collection[int]) -> list[int]:
    """A new stage can start to serve, with a part of `layers`, only between two running ones."""
    bounds = {stage.end_layer for stages in snapshot.routes for stage in stages} | {0}
    ends = ((min(layers), min(layers)), (max(layers), max(layers) + 1)) if layers else ()
    ranked = sorted(ends, key=lambda end: min(abs(end[1] - bound) for bound in bounds))
    return [layer for layer, _ in ranked[:1]]


def _select_last_copies(
    snapshot: Snapshot, owned: dict[str, set[int]], standbys: Standbys
) -> dict[str, list[int]]:
    """Select for each layer the existing caches that make two together with its owners'.

    The second one is in another failure domain, if there is such a copy.
    """
    selected: dict[str, list[int]] = {name: [] for name in snapshot.view.nodes}
    if snapshot.standby_mode != "warm" and not snapshot.view.needs_recovery:
        return selected
    planned = {(node, h.layer) for node, held in standbys.items() for h in held if h.has_cache}
    holders: list[list[str]] = [[] for _ in range(snapshot.layer_count)]
    for node in snapshot.usable_nodes:
        for layer in snapshot.cached_layers[node]:
            holders[layer].append(node)
    for layer, nodes in enumerate(holders):
        nodes.sort(key=lambda node: (layer not in owned[node], (node, layer) not in planned))
        domains = snapshot.domains
        others = [node for node in nodes if domains[node] != domains[nodes[0]]]
        for node in dict.fromkeys(nodes[:1] + (others or nodes[1:])[:1]):
            if layer not in owned[node]:
                selected[node].append(layer)
    return selected


def _promote_domain_copies(snapshot: Snapshot, node: str, holdings: list[Holding]) -> list[Holding]:
    """Return, as urgent, the caches among `holdings` that so far only one other domain has."""
    counts, domain = snapshot.domain_copy_counts, snapshot.domains[node]
    return [
        Holding(h.layer, is_urgent=True, has_weights=False)
        for h in holdings
        if h.has_cache and len(counts[h.layer]) == 1 and domain not in counts[h.layer]
    ]


def compose_holdings(
    snapshot: Snapshot,
    cutover: Routes,
    target: Routes,
    standbys: Standbys,
    keeps_surplus_cache: bool,
    releases_owned: bool,
    keeps_only_copies: bool,
) -> Holdings:
    """Return each node's holdings in transfer order: owned, the target's, standbys, the rest.

    `keeps_surplus_cache` keeps following the cache of replicas that are no longer standbys.
    `releases_owned` lets the layers of the running plan compete for memory with the target's.
    `keeps_only_copies` ranks the only copy of a layer's cache above the target's layers.
    """
    view = snapshot.view
    next_layers, target_layers = cutover.get_layers(), target.get_layers()
    required = {
        name: {
            *next_layers.get(name, ()),
            *view.pinned_layers.get(name, ()),
            *(() if releases_owned else snapshot.owned_layers.get(name, ())),
        }
        for name in view.nodes
    }
    last_copies = _select_last_copies(snapshot, required, standbys)
    # While service waits for transfers, new standbys would delay them.
    is_halted = view.needs_recovery and view.stages and not cutover.decode
    is_urgent = snapshot.needs_change or not view.running_count or not target.decode
    is_urgent |= bool(snapshot.model.degraded_nodes) and not view.prompt_stages
    is_urgent |= bool(view.replay_end_layer)
    if not is_urgent:  # fast copies delay activations, which a small gain does not repay
        value, target_value = map(snapshot.model.predict_value, (snapshot.routes, target))
        parameters, has_slowdown = snapshot.model.parameters, bool(snapshot.model.degraded_nodes)
        gain = parameters.urgent_gain if has_slowdown else parameters.lasting_urgent_gain
        is_urgent = target_value > (1 + gain) * value
    lost_end_layer = get_lost_end_layer(snapshot)  # a copy of the cache before it saves nothing
    is_exposed = snapshot.copy_counts < 2
    holdings, decode_layers = {}, Routes(target.decode).get_layers()
    # The copies for the decode route go first: they gain more, and can serve without the others.
    is_decode_ready = is_reachable(Routes(target.decode), snapshot.warm_layers) or not view.stages
    for name, node in view.nodes.items():
        warm, cached = snapshot.warm_layers[name], snapshot.cached_layers[name]
        expected = target_layers.get(name, frozenset())
        anchors = (
            expected & required[name] or _find_first_layers(snapshot, expected) or required[name]
        )
        candidates = []
        if keeps_only_copies:
            only_copies = (layer for layer in sorted(cached) if snapshot.copy_counts[layer] <= 1)
            candidates += [Holding(layer, has_weights=False) for layer in only_copies]
        decoded = {layer for layer in decode_layers.get(name, ()) if layer >= lost_end_layer}
        candidates += [
            Holding(
                layer,
                has_cache=layer in decoded or layer in cached,
                is_urgent=is_urgent and (is_decode_ready or layer in decode_layers.get(name, ())),
            )
            for layer in _sort_by_distance(expected, anchors)
        ]
        if releases_owned:
            candidates += map(Holding, sorted(warm & snapshot.owned_layers.get(name, frozenset())))
        if name in snapshot.usable_nodes or required[name] or view.needs_recovery:
            planned = standbys.get(name, [])
            if view.replay_end_layer:  # copies would delay its activations
                planned = [
                    Holding(h.layer, has_weights=h.layer in node.loaded_layers)
                    for h in planned
                    if h.has_cache and (h.layer in cached or is_exposed[h.layer])
                ]
            if is_urgent and not is_decode_ready:  # a repair would share its source's link
                planned = [replace(holding, is_urgent=False) for holding in planned]
            cache_only = {h.layer for h in planned if not h.has_weights}
            protected = _sort_by_distance(last_copies[name], anchors)
            candidates += [Holding(i, is_urgent=True, has_weights=False) for i in protected]
            candidates += [Holding(i) for i in protected if i in warm and i not in cache_only]
            candidates += [h for h in planned if h.has_cache and (h.layer in warm or not is_halted)]
            if keeps_surplus_cache:
                surplus = _sort_by_distance(cached, anchors)
                candidates += [Holding(layer, has_weights=layer in warm) for layer in surplus]
            candidates += [h for h in planned if not h.has_cache and not is_halted]
            if snapshot.standby_mode != "off" or view.needs_recovery:
                loaded = _sort_by_distance(node.loaded_layers, anchors)
                candidates += [Holding(layer, has_cache=False) for layer in loaded]
        # A new prompt owner's copy of the cache can wait while two other nodes have one.
        owned = [
            Holding(i, is_urgent=i in cached or snapshot.copy_counts.item(i) < 2)
            for i in sorted(required[name])
        ]
        if snapshot.has_domains and view.running_count and not view.replay_end_layer:
            candidates = _promote_domain_copies(snapshot, name, owned + candidates) + candidates
        holdings[name] = fit_holdings(
            snapshot.manifest, node.memory_bytes, snapshot.token_count, owned, candidates
        )
    return holdings
