"""A fluid model of one pipeline under the production planner.

Throughput follows the cycle-time formula at the true speeds. Weights and caches move at fixed
rates, one transfer per destination, and a source's rate is shared. There are no queues and no
software overhead, so the results rank planners; they do not predict a real run.
"""

from __future__ import annotations

import random
import time
from collections import Counter
from dataclasses import dataclass, field
from typing import Any

from layerpool.planner.node_order import search_covering_order

from layerpool.models.interface import LayerFile, ModelManifest
from layerpool.planner.cost_model import CostModel, Stages, scale_cost
from layerpool.planner.interface import Decision, NodeView, PipelineView
from layerpool.planner.memory import get_layer_bytes
from layerpool.planner.partition import optimize_partition
from layerpool.planner.pipeline import PipelinePlanner
from layerpool.planner.snapshot import find_warm_layers
from layerpool.protocol.measurements import LayerCost, ProbeResult, StageSample
from layerpool.protocol.plans import Holding, get_owners
from layerpool.settings import StandbyMode

STEP_S = 0.1
WARM_UP_S = 30
TOKENS_PER_SEQUENCE = 1.885  # per cycle: one decoded token and its share of the prompts
ATTENDED_PER_TOKEN = 830
CACHED_PER_SEQUENCE = 1094
CACHE_HEADROOM = 1.07
URGENT_LINK_SHARE = 0.75
MIN_TRANSFER_SHARE = 0.1  # of the link of a source that is busy with cache replication
DISK_BYTES_PER_S = 400e6
TRANSFER_LOSS = 0.06  # of throughput, while all nodes transfer
CUTOVER_PAUSE_S = 0.1
FAILURE_TIMEOUT_S = 0.7


@dataclass
class Node:
    name: str
    speed: float
    memory_bytes: int
    link_bytes_per_s: float
    throttle: float = 1.0
    noise: float = 1.0
    failed_at_s: float | None = None
    is_leaving: bool = False
    holdings: tuple[Holding, ...] = ()
    weights: dict[int, float] = field(default_factory=dict)  # layer -> fraction received
    caches: dict[int, float] = field(default_factory=dict)
    disk_layers: set[int] = field(default_factory=set)


def create_manifest(model: dict[str, Any]) -> ModelManifest:
    return ModelManifest(
        name="model",
        backend="none",
        digest="",
        layers=(LayerFile(model["layer_weight_bytes"], ""),) * model["layer_count"],
        activation_bytes=model["activation_bytes"],
        cache_bytes_per_token=model["cache_bytes_per_token"],
        max_context_tokens=model["max_context_tokens"],
        vocabulary_size=256,
        end_token_ids=(),
        known_answer="",
        config={},
    )


def create_nodes(scenario: dict[str, Any]) -> dict[str, Node]:
    nodes = {}
    for entry in scenario["nodes"]:
        link_mbit_s = entry.get("link_mbit_s", scenario["network"]["link_mbit_s"])
        count = entry.get("count", 1)
        for index in range(count):
            name = entry["name"] if count == 1 else f"{entry['name']}-{index}"
            memory_bytes = int(entry["memory_gb"] * 1e9)
            nodes[name] = Node(name, entry["speed"], memory_bytes, link_mbit_s * 125e3 * 0.94)
            if not entry.get("online", True):
                nodes[name].failed_at_s = -1e9
    return nodes


class Simulation:
    def __init__(self, scenario: dict[str, Any], standby_mode: StandbyMode = "warm") -> None:
        model = scenario["model"]
        self.scenario, self.manifest = scenario, create_manifest(model)
        self.nodes = create_nodes(scenario)
        self.random = random.Random(scenario["seed"])
        self.cost = LayerCost(
            model["batch_cost_ms"] / 1e3,
            model["token_cost_ms"] / 1e3,
            model["context_cost_ms"] / 1e6,
        )
        factors = model.get("layer_cost_factors", {})
        self.layer_factors = tuple(factors.get(str(i), 1.0) for i in range(model["layer_count"]))
        self.concurrency = scenario["load"].get("concurrency", 40)
        self.cache_token_count = self.concurrency * CACHED_PER_SEQUENCE
        self.planner = PipelinePlanner(self.manifest, standby_mode)
        self.now_s = -float(WARM_UP_S)
        self.stages: Stages = ()
        self.decision = Decision(False, {})
        self.is_interrupted = True
        self.replay_end_layer = 0
        self.replay_fraction = 0.0  # of the cache, still to recompute
        self.pause_s = 0.0
        self.rates: list[float] = []  # tokens/s at each step of the measured time
        self.ceilings: list[float] = []
        self.ceiling = 0.0
        self.cutovers: list[tuple[float, int, str]] = []  # time, moved layers, reason
        self.replays: list[tuple[float, float]] = []  # time, fraction still to recompute
        self.decide_durations_s: list[float] = []
        self.transferred_bytes = 0.0
        self.exposures: list[tuple[float, list[str]]] = []  # time, owners without a warm failover
        self.send_loads: list[float] = []  # of the busiest link, at the times of `exposures`
        self._sample_credits: Counter[str] = Counter()
        self._probes: dict[str, float] = {}
        self._events = [(e["at_s"], False, dict(e)) for e in scenario.get("events", [])]

    @property
    def live_nodes(self) -> list[Node]:
        return [node for node in self.nodes.values() if node.failed_at_s is None]

    def create_true_model(self, has_noise: bool) -> CostModel:
        """With `has_noise`, speeds vary and a stage on a throttled node also stalls."""
        return CostModel(
            self.cost,
            self.layer_factors,
            {
                node.name: 1 / (node.speed * node.throttle * (node.noise if has_noise else 1))
                for node in self.live_nodes
            },
            {n.name: self.manifest.activation_bytes / n.link_bytes_per_s for n in self.live_nodes},
            frozenset(n.name for n in self.live_nodes if has_noise and n.throttle < 1),
        )

    def predict_cycle(self, model: CostModel, stages: Stages) -> tuple[float, int]:
        """Return the least cycle time and its microbatch count."""
        timing, tokens = model.get_timing(stages), self.concurrency * TOKENS_PER_SEQUENCE
        return min(
            (timing.predict_cycle_s(count, tokens, tokens * ATTENDED_PER_TOKEN), count)
            for count in range(1, len(stages) * 3 // 2 + 2)
        )

    def compute_ceiling(self) -> float:
        """Return the best rate over 12 node orders, with free transfers and no noise."""
        model = self.create_true_model(has_noise=False)
        memory = {n.name: n.memory_bytes for n in self.live_nodes if not n.is_leaving}
        sizes = get_layer_bytes(self.manifest, self.cache_token_count)
        generator, rate = random.Random(0), 0.0
        orders = [generator.sample(list(memory), len(memory)) for _ in range(11)]
        for order in [sorted(memory, key=model.node_factors.__getitem__), *orders]:
            if best := optimize_partition(model, order, sizes, memory, lambda _: 0 * sizes):
                rate = max(rate, self.concurrency / self.predict_cycle(model, best.stages)[0])
        return rate

    def create_view(self) -> PipelineView:
        nodes = {}
        for node in self.nodes.values():
            if node.failed_at_s is None or self.now_s < node.failed_at_s + FAILURE_TIMEOUT_S:
                backlogs = {
                    layer: int((1 - fraction) * self.cache_token_count)
                    for layer, fraction in node.caches.items()
                }
                loaded = frozenset(layer for layer, part in node.weights.items() if part >= 1)
                nodes[node.name] = NodeView(
                    node.name,
                    node.memory_bytes,
                    node.link_bytes_per_s,
                    node.is_leaving,
                    loaded,
                    frozenset(node.disk_layers),
                    backlogs,
                )
        self.is_interrupted |= any(
            stage.node not in nodes or not nodes[stage.node].loaded_layers.issuperset(stage.layers)
            for stage in self.stages
        )
        return PipelineView(
            nodes,
            self.stages,
            self.is_interrupted,
            {},
            self.cache_token_count if self.stages else 0,
            int(self.cache_token_count * CACHE_HEADROOM),
            self.concurrency if self.stages else 0,
            True,
        )

    def probe_node(self, node: Node) -> None:
        cost = scale_cost(self.cost, 1 / (node.speed * node.noise))
        self.planner.record_probe(self.now_s, node.name, ProbeResult(0, cost, node.throttle))

    def redraw_noise(self) -> None:
        noise = self.scenario.get("pool", {}).get("speed_noise", 0.0)
        for node in self.nodes.values():
            node.noise = 1 + self.random.uniform(-noise, noise)

    def compute_decision(self) -> None:
        view = self.create_view()
        started_s = time.thread_time()
        self.decision = self.planner.compute_decision(self.now_s, view)
        self.decide_durations_s.append(time.thread_time() - started_s)
        for name, holdings in self.decision.holdings.items():
            node = self.nodes[name]
            if holdings != node.holdings:
                node.holdings = holdings
                node.weights = {h.layer: node.weights.get(h.layer, 0.0) for h in holdings}
                node.caches = {
                    h.layer: node.caches.get(h.layer, 0.0) for h in holdings if h.has_cache
                }
        self._probes |= dict.fromkeys(self.decision.probe_nodes, self.now_s + 0.5)
        if stages := self.decision.stages:
            old_owners, owners = get_owners(self.stages), get_owners(stages)
            moved_count = sum(old_owners.get(layer) != node for layer, node in owners.items())
            self.cutovers.append((self.now_s, moved_count, self.decision.reason))
            for layer, name in owners.items():
                if self.nodes[name].caches[layer] < 0.97 and self.stages:
                    self.replay_end_layer = max(self.replay_end_layer, layer + 1)
                    missing = 1 - self.nodes[name].caches[layer]
                    self.replay_fraction = max(self.replay_fraction, missing)
                self.nodes[name].caches[layer] = 1.0
            self.stages, self.is_interrupted, self.pause_s = stages, False, CUTOVER_PAUSE_S

    def start(self) -> None:
        """Make the first plan, and complete its weights and caches at once."""
        self.redraw_noise()
        for node in self.live_nodes:
            self.probe_node(node)
        for _ in range(60):
            self.compute_decision()
            for node in self.live_nodes:
                node.weights = dict.fromkeys(node.weights, 1.0)
                node.caches = dict.fromkeys(node.caches, 1.0)
                node.disk_layers.update(node.weights)
        self.ceiling = self.compute_ceiling()

    def select_targets(self, selectors: str | list[str]) -> list[Node]:
        names = []
        for selector in [selectors] if isinstance(selectors, str) else selectors:
            if selector == "most_layers":
                names.append(max(self.stages, key=lambda stage: len(stage.layers)).node)
            elif selector == "random":
                names.append(self.random.choice(self.stages).node)
            elif selector.startswith("layer:"):
                names.append(get_owners(self.stages)[int(selector.removeprefix("layer:"))])
            elif selector in self.nodes:
                names.append(selector)
        return [self.nodes[name] for name in dict.fromkeys(names)]

    def apply_event(self, event: dict[str, Any], is_undo: bool) -> None:
        targets = self.select_targets(event.get("target", []))
        if not is_undo and "duration_s" in event:
            undo = event | {"target": [node.name for node in targets]}
            self._events.append((self.now_s + event["duration_s"], True, undo))
        action, initial = event["action"], create_nodes(self.scenario)
        for node in targets:
            if action == "throttle":
                node.throttle = 1.0 if is_undo else event["factor"]
            elif action == "drain":
                node.is_leaving = not is_undo
            elif action == "limit_memory":
                limit_bytes = int(event["memory_gb"] * 1e9)
                node.memory_bytes = initial[node.name].memory_bytes if is_undo else limit_bytes
            elif action == "limit_link":
                rate = event["link_mbit_s"] * 125e3 * 0.94
                node.link_bytes_per_s = initial[node.name].link_bytes_per_s if is_undo else rate
            elif is_undo or action == "start":
                node.failed_at_s, node.holdings, node.weights, node.caches = None, (), {}, {}
                if event.get("disk") == "empty":
                    node.disk_layers.clear()
                self.planner.remove_node(node.name)
                self.probe_node(node)
            else:
                node.failed_at_s = self.now_s
        self.ceiling = self.compute_ceiling()

    def compute_send_loads(self) -> dict[str, float]:
        """Return the share of each owner's link that activations and cache replication use."""
        token_rate = 0.9 * self.ceiling * TOKENS_PER_SEQUENCE
        counts = Counter(i for n in self.live_nodes for i, part in n.caches.items() if part >= 1)
        loads = {}
        for stage in self.stages:
            standby_count = sum(max(counts[layer] - 1, 0) for layer in stage.layers)
            token_bytes = standby_count * self.manifest.cache_bytes_per_token
            token_bytes += self.manifest.activation_bytes
            loads[stage.node] = token_rate * token_bytes / self.nodes[stage.node].link_bytes_per_s
        return loads

    def advance_transfers(self) -> float:
        """Advance each node's first incomplete holding. Return the share of nodes that have one."""
        live_nodes, owners = self.live_nodes, get_owners(self.stages)
        cache_bytes = max(self.cache_token_count * self.manifest.cache_bytes_per_token, 1)
        transfers, source_loads = [], Counter[str]()
        for node in live_nodes:
            for holding in node.holdings:
                layer = holding.layer
                if node.weights[layer] < 1:
                    parts, size = node.weights, self.manifest.layers[layer].size_bytes
                    sources = [n.name for n in live_nodes if n.weights.get(layer, 0) >= 1]
                    sources = ["disk"] if layer in node.disk_layers else sources or ["origin"]
                elif node.caches.get(layer, 1) < 1:
                    parts, size = node.caches, cache_bytes
                    sources = [n.name for n in live_nodes if n.name == owners.get(layer)]
                else:
                    continue
                if sources:
                    source = min(sources, key=source_loads.__getitem__)
                    source_loads[source] += 1
                    transfers.append((node, holding, parts, size, source))
                    break
        send_loads = self.compute_send_loads() if transfers else {}
        for node, holding, parts, size, source in transfers:
            rate = URGENT_LINK_SHARE * node.link_bytes_per_s
            rate /= max(source_loads[source], 1 if holding.is_urgent else 2)
            free_share = max(1 - send_loads.get(source, 0.0), MIN_TRANSFER_SHARE)
            rate = min(rate, free_share * node.link_bytes_per_s / source_loads[source])
            if source == "disk":
                rate = DISK_BYTES_PER_S
            elif self.now_s >= 0:
                self.transferred_bytes += rate * STEP_S
            parts[holding.layer] = min(parts[holding.layer] + rate * STEP_S / size, 1.0)
            if node.weights[holding.layer] >= 1:
                node.disk_layers.add(holding.layer)
        return len(transfers) / max(len(live_nodes), 1)

    def advance_pipeline(self) -> float:
        """Report one step's samples, and return the rate of generated tokens."""
        model = self.create_true_model(has_noise=True)
        if self.is_interrupted or any(s.node not in model.node_factors for s in self.stages):
            return 0.0
        if self.pause_s > 0:
            self.pause_s -= STEP_S
            return 0.0
        cycle_s, count = self.predict_cycle(model, self.stages)
        tokens = max(1, round(self.concurrency * TOKENS_PER_SEQUENCE / count))
        layer_s = self.cost.predict_duration_s(tokens, tokens * ATTENDED_PER_TOKEN)
        for stage in self.stages:
            credit = self._sample_credits[stage.node] + round(1000 * STEP_S * count / cycle_s)
            sample_count, self._sample_credits[stage.node] = divmod(credit, 1000)
            node_s = layer_s * model.node_factors[stage.node] * self.random.uniform(0.98, 1.02)
            durations_s = [node_s * self.layer_factors[layer] for layer in stage.layers]
            sample = StageSample(
                stage.start_layer, tokens, tokens * ATTENDED_PER_TOKEN, durations_s
            )
            self.planner.record_samples(self.now_s, stage.node, [sample] * sample_count)
        if self.replay_fraction > 0:
            replayed = tuple(s for s in self.stages if s.start_layer < self.replay_end_layer)
            token_s = self.cost.token_s + self.cost.context_s * ATTENDED_PER_TOKEN
            total_s = (
                self.cache_token_count * token_s * model.get_timing(replayed).bottleneck_factor
            )
            self.replay_fraction = max(self.replay_fraction - STEP_S / total_s, 0.0)
            self.replays.append((self.now_s, self.replay_fraction))
            return 0.0
        return self.concurrency / cycle_s

    def find_exposed_nodes(self) -> list[str]:
        """Return the owners whose crash would need a replay."""
        warm_layers = find_warm_layers(self.create_view())
        layer_count = self.manifest.layer_count
        slot_counts = dict.fromkeys(warm_layers, layer_count)
        return [
            stage.node
            for stage in self.stages
            if not search_covering_order(
                warm_layers | {stage.node: frozenset()}, slot_counts, layer_count
            )
        ]

    def step(self) -> None:
        for entry in [entry for entry in self._events if entry[0] <= self.now_s + 1e-6]:
            self._events.remove(entry)
            self.apply_event(entry[2], is_undo=entry[1])
        if round(self.now_s / STEP_S) % 20 == 0:
            self.redraw_noise()
        for name in [name for name, due_s in self._probes.items() if due_s <= self.now_s]:
            del self._probes[name]
            self.probe_node(self.nodes[name])
        rate = self.advance_pipeline() * (1 - TRANSFER_LOSS * self.advance_transfers())
        if self.now_s >= 0:
            self.rates.append(rate)
            self.ceilings.append(self.ceiling)
        if self.now_s >= 0 and self.now_s % 10 == 9:
            self.exposures.append((self.now_s, self.find_exposed_nodes()))
            self.send_loads.append(max(self.compute_send_loads().values(), default=0.0))
        self.compute_decision()
        self.now_s = round(self.now_s + STEP_S, 1)

    def run(self) -> Simulation:
        self.start()
        while self.now_s < self.scenario["duration_s"]:
            self.step()
        return self

    def get_ceiling_ratio(self, start_s: float = 0, end_s: float = 1e9) -> float:
        window = slice(round(start_s / STEP_S), round(end_s / STEP_S))
        return sum(self.rates[window]) / max(sum(self.ceilings[window]), 1e-9)

    def find_recovery_s(self, event_s: float) -> float:
        """Return the delay after which the next 10 s and the rest reach 80% of the ceiling."""
        for delay_s in range(int(self.scenario["duration_s"] - event_s) - 10):
            start_s = event_s + delay_s
            ratios = self.get_ceiling_ratio(start_s, start_s + 10), self.get_ceiling_ratio(start_s)
            if min(ratios) >= 0.8:
                return delay_s
        return float("inf")

    def get_longest_pause_s(self) -> float:
        longest = length = 0
        for rate in self.rates:
            length = length + 1 if rate == 0 else 0
            longest = max(longest, length)
        return longest * STEP_S
