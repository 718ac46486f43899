"""A pipeline whose transfers take one step each, for tests of the planner's decisions."""

from dataclasses import dataclass, field
from itertools import pairwise

from layerpool.models.interface import LayerFile, ModelManifest
from layerpool.planner.cost_model import scale_cost
from layerpool.planner.interface import NodeView, PipelineView
from layerpool.planner.memory import get_holding_bytes
from layerpool.planner.pipeline import PipelinePlanner
from layerpool.planner.plan_batch import Routes
from layerpool.protocol.measurements import LayerCost, ProbeResult

COST = LayerCost(0.0015, 0.00009, 1.5e-8)
WEIGHT_BYTES = 1_750_000_000
TOKENS_PER_STREAM = 1120


def create_manifest(layer_count):
    return ModelManifest(
        name="model",
        backend="synthetic",
        digest="",
        layers=(LayerFile(WEIGHT_BYTES, ""),) * layer_count,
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
    link_bytes_per_s: float = 117e6
    is_leaving: bool = False
    loaded: set = field(default_factory=set)
    cached: set = field(default_factory=set)
    disk: set = field(default_factory=set)


class Pool:
    """`nodes` holds a speed, the memory in GB and optionally a failure domain for each node."""

    def __init__(self, nodes, layer_count, stream_count, standby_mode="warm", parameters=None):
        self.manifest = create_manifest(layer_count)
        self.planner = PipelinePlanner(self.manifest, standby_mode, parameters)
        self.stream_count = stream_count
        self.nodes = {}
        self.routes = Routes()
        self.needs_recovery = True
        self.cutovers = []
        self.replay_count = self.replay_token_count = 0
        self.now_s = self.round_trip_s = 0.0
        self.decision = None
        self._generated_count = 0
        for index, values in enumerate(nodes):
            self.add_node(f"node-{index:02}", *values)

    def add_node(self, name, speed, memory_gb, failure_domain=""):
        self.nodes[name] = Node(speed, int(memory_gb * 1e9), failure_domain)
        self.set_speed(name, speed)

    def set_speed(self, name, speed):
        self.planner.record_probe(self.now_s, name, ProbeResult(1, scale_cost(COST, 1 / speed), 1))
        self.nodes[name].speed = speed

    def remove_node(self, name):
        del self.nodes[name]
        self.planner.remove_node(name)
        self.needs_recovery |= name in self.routes.get_layers()

    def predict_rate(self):
        return self.planner._snapshot.model.predict_routes(self.routes).generated_per_s.item()

    def run(self, duration_s, copy_interval_s=5.0):
        """Each node completes one missing holding in every `copy_interval_s`."""
        for _ in range(round(duration_s * 10)):
            self.now_s = round(self.now_s + 0.1, 1)
            self._apply_decision(self.planner.compute_decision(self.now_s, self._create_view()))
            if self.decision.fits:
                self._transfer_layers(round(self.now_s * 10) % round(copy_interval_s * 10) == 0)
        return self

    def _create_view(self):
        stream_count = self.stream_count * bool(self.routes.decode)
        self._generated_count += stream_count
        views = {
            name: NodeView(
                name,
                node.memory_bytes,
                node.link_bytes_per_s,
                node.is_leaving,
                frozenset(node.loaded),
                frozenset(node.disk),
                dict.fromkeys(node.cached, 0),
                failure_domain=node.failure_domain,
                round_trip_s=self.round_trip_s,
            )
            for name, node in self.nodes.items()
        }
        token_count = stream_count * TOKENS_PER_STREAM
        return PipelineView(
            views,
            self.routes.decode,
            self.needs_recovery,
            {},
            token_count,
            token_count,
            stream_count,
            True,
            self.routes.prompt,
            computed_token_count=int(1.87 * self._generated_count),
            generated_token_count=self._generated_count,
            replay_token_count=self.replay_token_count,
        )

    def _apply_decision(self, decision):
        self.decision = decision
        assert decision.holdings.keys() == self.nodes.keys()
        if decision.stages:
            routes = Routes(decision.stages, decision.prompt_stages)
            for stages in filter(None, routes):
                assert (stages[0].start_layer, stages[-1].end_layer) == (
                    0,
                    len(self.manifest.layers),
                )
                assert all(a.end_layer == b.start_layer for a, b in pairwise(stages))
                assert len({stage.node for stage in stages}) == len(stages)
            assert self.needs_recovery or not decision.loses_cache
            assert all(self.nodes[n].loaded >= held for n, held in routes.get_layers().items())
            if decision.loses_cache or not (self.routes.decode and self.stream_count):
                for name, layers in routes.get_layers().items():
                    self.nodes[name].cached |= layers
            assert all(self.nodes[s.node].cached.issuperset(s.layers) for s in routes.decode)
            self.replay_count += decision.loses_cache
            self.cutovers.append((self.now_s, decision.reason))
            self.routes, self.needs_recovery = routes, False
        owned = {} if self.needs_recovery else self.routes.get_layers()
        token_count = self.planner._snapshot.token_count
        for name, holdings in decision.holdings.items() if decision.fits else ():
            layers = owned.get(name, set())
            assert layers <= {h.layer for h in holdings if h.has_cache and h.has_weights}
            if len(holdings) > len(layers) and not decision.stages:
                sizes = [get_holding_bytes(self.manifest, h, token_count) for h in holdings]
                assert sum(sizes) <= self.nodes[name].memory_bytes

    def _transfer_layers(self, completes_copy):
        sources = {
            layer
            for name, layers in self.routes.get_layers().items()
            if name in self.nodes
            for layer in layers & self.nodes[name].cached
        }
        for name, holdings in self.decision.holdings.items():
            node = self.nodes[name]
            node.loaded &= {h.layer for h in holdings if h.has_weights}
            node.cached &= {h.layer for h in holdings if h.has_cache}
            for holding in holdings if completes_copy or not self.routes.decode else ():
                size = len(node.loaded) + len(node.cached)
                if holding.has_weights:
                    node.loaded.add(holding.layer)
                    node.disk.add(holding.layer)
                if holding.has_cache and (holding.layer in sources or not self.routes.decode):
                    node.cached.add(holding.layer)
                if self.routes.decode and len(node.loaded) + len(node.cached) > size:
                    break
