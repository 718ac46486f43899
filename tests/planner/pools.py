"""A pipeline without microbatches, whose transfers have constant rates, to test decisions."""

from dataclasses import dataclass, field, replace
from itertools import pairwise, starmap

from layerpool.models.interface import LayerFile, ModelManifest
from layerpool.planner.estimation.layer_costs import scale_cost
from layerpool.planner.interface import CacheDemand, NodeView, PipelineView, Routes
from layerpool.planner.memory import get_holding_bytes
from layerpool.planner.pipeline import PipelinePlanner
from layerpool.protocol.measurements import LayerCost, ProbeResult
from layerpool.protocol.plans import Holding, get_owners

COST = LayerCost(0.0015, 0.00009, 1.5e-8)
WEIGHT_BYTES = 1_750_000_000
TOKENS_PER_STREAM = 1120
TICK_S = 0.1
SETTLING_S = 3.0
COPY_LINK_SHARE = 0.6


def create_manifest(layer_count, end_layer_ratio=1):
    layers = [LayerFile(WEIGHT_BYTES, "")] * layer_count
    layers[0] = layers[-1] = LayerFile(int(WEIGHT_BYTES * end_layer_ratio), "")
    return ModelManifest(
        name="model",
        backend="synthetic",
        digest="",
        layers=tuple(layers),
        activation_bytes=16384,
        cache_bytes_per_token=4096,
        max_context_tokens=8192,
        vocabulary_size=100,
        end_token_ids=(),
        known_answer="",
        config={},
    )


@dataclass
class Node:
    speed: float
    memory_bytes: int
    failure_domain: str = ""
    switch: str = ""
    link_bytes_per_s: float = 117e6
    disk_bytes_per_s: float = 500e6
    is_leaving: bool = False
    loaded: set = field(default_factory=set)
    cached: set = field(default_factory=set)
    disk: set = field(default_factory=set)
    progress: dict = field(default_factory=dict)  # the completed share, by kind and layer


def get_owned_holdings(*plans):
    """Return by node and layer whether the node needs the cache for any of `plans`."""
    owned = {}
    for has_cache in (False, True):
        for routes in plans:
            for layer, node in get_owners(routes.decode if has_cache else routes.prompt).items():
                owned.setdefault(node, {})[layer] = has_cache
    return owned


def replace_demand(view, **fields):
    return replace(view, demand=replace(view.demand, **fields))


class Pool:
    """`nodes` holds a speed, the memory in GB and optionally a failure domain for each node.

    Transfers take no time until the end of the first call of `run`.
    """

    def __init__(self, nodes, layer_count, stream_count, standby_mode="warm", end_layer_ratio=1):
        self.manifest = create_manifest(layer_count, end_layer_ratio)
        self.standby_mode = standby_mode
        self.planner = PipelinePlanner(self.manifest, standby_mode)
        self.stream_count = stream_count
        self.cost, self.prompt_ratio, self.stream_tokens = COST, 0.87, TOKENS_PER_STREAM
        self.nodes = {}
        self.routes = Routes()
        self.needs_recovery = True
        self.cutovers = []
        self.replay_count = self.replay_token_count = 0
        self.reused_ratio = 0.0
        self.paused_count = 0  # of the streams, which wait for their replay
        self.now_s = self.round_trip_s = 0.0
        self.decision = None
        self.transfer_factor = 1e6
        self._generated_count = 0
        self._unsettled = []  # the earlier live plans
        for index, values in enumerate(nodes):
            self.add_node(f"node-{index:02}", *values)

    @property
    def desired_token_count(self):
        return self.stream_count * self.stream_tokens * bool(self.routes.decode)

    @property
    def token_count(self):
        return self.desired_token_count

    def count_weight_bytes(self, layers):
        return sum(self.manifest.layers[layer].size_bytes for layer in layers)

    def replace_planner(self, has_state=True):
        """Start the planner of a new leader."""
        state = self.planner.export_state()
        self.planner = PipelinePlanner(self.manifest, self.standby_mode)
        if has_state:
            self.planner.import_state(self.now_s, state)
        for name, node in self.nodes.items():
            self.set_speed(name, node.speed)
        self.needs_recovery = True

    def add_node(self, name, speed, memory_gb, failure_domain=""):
        self.nodes[name] = Node(speed, int(memory_gb * 1e9), failure_domain)
        self.set_speed(name, speed)

    def set_speed(self, name, speed):
        probe = ProbeResult(1, scale_cost(self.cost, 1 / speed), 1)
        self.planner.record_probe(self.now_s, name, probe)
        self.nodes[name].speed = speed

    def throttle_node(self, name, factor):
        estimator = self.planner._estimator
        if factor < 1:
            estimator._degrade_node(self.now_s, name, estimator.nodes[name].layer_s / factor)
        else:
            estimator._restore_node(self.now_s, name, "recovered its speed")

    def remove_node(self, name):
        del self.nodes[name]
        self.planner.remove_node(name)
        self.needs_recovery |= any(name in r.get_layers() for r in (self.routes, *self._unsettled))

    def predict_rate(self):
        model = self.planner._snapshot.model
        return (self.stream_count or model.load.stream_count) / model.predict_routes(
            self.routes
        ).cycle_s

    def run(self, duration_s, transfer_factor=1):
        self.transfer_factor = transfer_factor if self.now_s else 1e6
        for _ in range(round(duration_s / TICK_S)):
            self.now_s = round(self.now_s + TICK_S, 1)
            self._apply_decision(self.planner.compute_decision(self.now_s, self._create_view()))
            if self.decision.fits:
                self._transfer_layers()
        return self

    def _create_view(self):
        if self.needs_recovery or (
            self.cutovers and self.now_s > self.cutovers[-1][0] + SETTLING_S
        ):
            self._unsettled = []
        pinned = get_owned_holdings(self.routes, *self._unsettled) if self._unsettled else {}
        stream_count = self.stream_count * bool(self.routes.decode)
        self._generated_count += 10 * stream_count
        return PipelineView(
            {name: self._describe_node(name, node) for name, node in self.nodes.items()},
            self.routes.decode,
            self.needs_recovery,
            {name: tuple(map(Holding, held, held.values())) for name, held in pinned.items()},
            CacheDemand(
                used_token_count=self.token_count,
                desired_token_count=self.desired_token_count,
                running_count=stream_count - self.paused_count,
                replay_token_count=self.replay_token_count,
                reused_ratio=self.reused_ratio,
            ),
            True,
            self.routes.prompt,
            computed_token_count=self.token_count
            + int((1 + self.prompt_ratio) * self._generated_count),
            generated_token_count=self._generated_count,
        )

    def _describe_node(self, name, node):
        shares = {kind: {} for kind in ("cache", "download", "read")}
        for (kind, layer), share in node.progress.items():
            shares[kind][layer] = share
        backlogs = {k: int((1 - share) * self.token_count) for k, share in shares["cache"].items()}
        return NodeView(
            name,
            node.memory_bytes,
            node.link_bytes_per_s,
            node.is_leaving,
            frozenset(node.loaded),
            frozenset(node.disk),
            backlogs | dict.fromkeys(node.cached, 0),
            {
                k: int(share * self.count_weight_bytes([k]))
                for k, share in shares["download"].items()
            },
            node.disk_bytes_per_s,
            self.round_trip_s,
            node.failure_domain,
            is_drained=node.is_leaving,
            switch=node.switch,
        )

    def _apply_decision(self, decision):
        self.decision = decision
        assert decision.holdings.keys() == self.nodes.keys()
        if decision.stages:
            self._cut_over(decision, Routes(decision.stages, decision.prompt_stages))
        if not decision.fits:
            return
        owned = {}
        if not self.needs_recovery:
            owned = get_owned_holdings(self.routes, *self._unsettled)
        for name, holdings in decision.holdings.items():
            by_layer = {holding.layer: holding for holding in holdings}
            for layer, has_cache in owned.get(name, {}).items():
                assert by_layer[layer].has_weights
                assert by_layer[layer].has_cache >= has_cache
            owned_bytes = self._count_bytes(starmap(Holding, owned.get(name, {}).items()))
            if not self.routes.decode:  # like a running plan, the first may lack the reserve
                layers = self.planner._target.routes.get_layers().get(name, ())
                owned_bytes = self._count_bytes(h for h in holdings if h.layer in layers)
                weight_bytes = self._count_bytes(Holding(layer, False) for layer in layers)
                assert weight_bytes <= self.nodes[name].memory_bytes
            max_bytes = max(self.nodes[name].memory_bytes, owned_bytes)
            assert decision.stages or self._count_bytes(holdings) <= max_bytes
        if decision.needs_stop:
            assert not self.token_count
            self.needs_recovery = True

    def _count_bytes(self, holdings):
        token_count = self._get_required_token_count()
        return sum(get_holding_bytes(self.manifest, holding, token_count) for holding in holdings)

    def _get_required_token_count(self):
        """Return the entries per layer that must fit on a node that holds more than it owns."""
        own_count = max(self.desired_token_count, self.manifest.min_context_tokens)
        return max(own_count, self.planner._snapshot.move_capacity)

    def _cut_over(self, decision, routes):
        for stages in filter(None, routes):
            assert (stages[0].start_layer, stages[-1].end_layer) == (0, self.manifest.layer_count)
            assert all(
                a.end_layer == b.start_layer and a.node != b.node for a, b in pairwise(stages)
            )
        assert self.needs_recovery or not decision.loses_cache
        assert all(self.nodes[n].loaded >= held for n, held in routes.get_layers().items())
        for stage in routes.decode:
            node = self.nodes[stage.node]
            for layer in set(stage.layers) - node.cached:
                is_nearly_complete = node.progress.pop(("cache", layer), 0) > 0.97
                assert is_nearly_complete or decision.loses_cache or not self.token_count
                node.cached.add(layer)
        self.replay_count += decision.loses_cache and bool(self.token_count)
        self.cutovers.append((self.now_s, decision.reason))
        if not self.needs_recovery:
            self._unsettled.append(self.routes)
        self.routes, self.needs_recovery = routes, False

    def _transfer_layers(self):
        """Each node has one transfer over its link and one from its disk at a time."""
        sources = {
            layer
            for layer, name in get_owners(self.routes.decode).items()
            if name in self.nodes and layer in self.nodes[name].cached
        }
        cache_bytes = self.token_count * self.manifest.cache_bytes_per_token
        for name, holdings in self.decision.holdings.items():
            node = self.nodes[name]
            weight_layers = {h.layer for h in holdings if h.has_weights}
            node.loaded &= weight_layers
            node.cached &= {h.layer for h in holdings if h.has_cache}
            copies, reads = [], []
            free_bytes = node.memory_bytes - self.count_weight_bytes(node.loaded)
            for h in holdings:
                if h.has_cache and h.layer not in node.cached:
                    if not cache_bytes:
                        node.cached.add(h.layer)
                    elif h.layer in sources:
                        copies.append(("cache", h.layer, cache_bytes, node.cached))
                weight_bytes = self.count_weight_bytes([h.layer])
                if h.has_weights and h.layer not in node.loaded:
                    free_bytes -= weight_bytes
                    if free_bytes < 0:
                        continue
                if h.layer not in node.disk:
                    copies.append(("download", h.layer, weight_bytes, node.disk))
                elif h.has_weights and h.layer not in node.loaded:
                    reads.append(("read", h.layer, weight_bytes, node.loaded))
            keys = {transfer[:2] for transfer in copies + reads}
            node.progress = {key: share for key, share in node.progress.items() if key in keys}
            link_rate = node.link_bytes_per_s * COPY_LINK_SHARE
            for transfers, rate in ((copies, link_rate), (reads, node.disk_bytes_per_s)):
                for kind, layer, size_bytes, layers in transfers[:1]:
                    share = node.progress.pop((kind, layer), 0)
                    share += rate * self.transfer_factor * TICK_S / size_bytes
                    if share < 1:
                        node.progress[kind, layer] = share
                        continue
                    layers.add(layer)
                    if kind == "download" and layer in weight_layers:
                        node.loaded.add(layer)
