"""A planner that puts any layer on any node, and cuts each small move over when it is ready."""

import math
from typing import NamedTuple

from layerpool.planner.interface import Decision, Routes
from layerpool.planner.pipeline import PipelinePlanner
from layerpool.protocol.plans import Holding, create_stages, get_owners
from layerpool.protocol.routes import Route

MAX_MOVE_COUNT = 3
MOVE_PROBABILITIES = [0.03, 0.1, 0.3]  # per decision
MOVED_ROUTES = list(Route)
DECODE_NODE_RATIOS = [0.5, 0.5, 1.0]
STANDBY_CHANGE_PROBABILITY = 0.05  # per decision
ROUTE_REMOVAL_PROBABILITY = 0.03  # per cutover


class Move(NamedTuple):
    route: Route
    layers: range
    node: str


class ScatteringPlanner:
    """Requires that every node has memory for the whole model. A new owner's cache may be cold."""

    def __init__(self, generator, layer_count):
        self._random = generator
        self._layer_count = layer_count
        self._move_probability = generator.choice(MOVE_PROBABILITIES)
        self._decode_node_ratio = generator.choice(DECODE_NODE_RATIOS)
        self._moves = []
        self._standbys = {}  # by node and layer

    def compute_decision(self, view):
        names = sorted(name for name, node in view.nodes.items() if not node.is_leaving)
        names = names or sorted(name for name, node in view.nodes.items() if not node.is_paused)
        if not names:
            return Decision(False, dict.fromkeys(view.nodes, ()))
        self._draw_changes(names)
        current = [
            list(get_owners(stages).values()) for stages in (view.stages, view.prompt_stages)
        ]
        target = self._apply_ready_moves(view, self._replace_absent_owners(view, current, names))
        holdings = self._list_holdings(view, current + target)
        is_ready = all(
            self._is_loaded(view, name, [layer])
            for owners in target
            for layer, name in enumerate(owners)
        )
        if not is_ready or (target == current and not view.needs_recovery):
            return Decision(True, holdings)
        stages, prompt_stages = map(create_stages, target)
        if self._random.random() < ROUTE_REMOVAL_PROBABILITY:
            prompt_stages = ()
        return Decision(True, holdings, stages, "a random move", prompt_stages=prompt_stages)

    def _draw_changes(self, names):
        generator = self._random
        self._moves = [move for move in self._moves if move.node in names]
        if len(self._moves) < MAX_MOVE_COUNT and generator.random() < self._move_probability:
            start = generator.randrange(self._layer_count)
            layers = range(start, min(start + generator.randint(1, 2), self._layer_count))
            route = generator.choice(MOVED_ROUTES)
            candidates = self._select_decode_names(names) if route is Route.DECODE else names
            self._moves.append(Move(route, layers, generator.choice(candidates)))
        if generator.random() < STANDBY_CHANGE_PROBABILITY:
            name, layer = generator.choice(names), generator.randrange(self._layer_count)
            kinds = [Holding(layer), Holding(layer, has_weights=False), Holding(layer, False), None]
            self._standbys[name, layer] = generator.choice(kinds)

    def _select_decode_names(self, names):
        """The other nodes own only prompt layers, unless a recovery needs their cache."""
        return names[: math.ceil(self._decode_node_ratio * len(names))]

    def _replace_absent_owners(self, view, routes, names):
        """Prefer the node with the most cache. Otherwise the nodes take turns."""

        def select_successor(layer, preferred_names):
            candidates = [preferred_names[layer // 2 % len(preferred_names)], *names]
            return min(candidates, key=lambda n: view.nodes[n].cache_backlogs.get(layer, 2**30))

        if not routes[Route.DECODE]:
            routes = [[None] * self._layer_count] * len(Route)
        return [
            [name if name in names else select_successor(i, group) for i, name in enumerate(owners)]
            for owners, group in zip(routes, (self._select_decode_names(names), names), strict=True)
        ]

    def _apply_ready_moves(self, view, routes):
        for move in list(self._moves):
            if self._is_loaded(view, move.node, move.layers):
                self._moves.remove(move)
                routes[move.route] = owners = routes[move.route] or list(routes[Route.DECODE])
                for layer in move.layers:
                    owners[layer] = move.node
        return routes

    def _list_holdings(self, view, routes):
        holdings = {key: holding for key, holding in self._standbys.items() if holding}
        owned = [(name, layer) for owners in routes for layer, name in enumerate(owners)]
        pending = [(move.node, layer) for move in self._moves for layer in move.layers]
        holdings |= {(name, layer): Holding(layer) for name, layer in owned + pending}
        return {
            node: tuple(holding for (name, _), holding in holdings.items() if name == node)
            for node in view.nodes
        }

    def _is_loaded(self, view, name, layers):
        node = view.nodes[name]
        return node.loaded_layers.issuperset(layers)


def scatter_layers(monkeypatch, generator, layer_count):
    planners, get_timings = {}, PipelinePlanner.get_timings

    def get_decode_timing(planner, routes):
        """Without a timing, the prompt route is not paced."""
        timings = get_timings(planner, Routes(routes.decode))
        return timings and [*timings, None]

    def compute_decision(planner, now_s, view):
        if planner not in planners:
            planners[planner] = ScatteringPlanner(generator, layer_count)
        return planners[planner].compute_decision(view)

    monkeypatch.setattr(PipelinePlanner, "compute_decision", compute_decision)
    monkeypatch.setattr(PipelinePlanner, "get_timings", get_decode_timing)
