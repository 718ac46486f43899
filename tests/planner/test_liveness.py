"""Recoveries and drains end, whatever faults came before. `python -m` runs further seeds."""

import math
import random
import sys
from dataclasses import replace

import msgspec
import pytest

from layerpool.leader.capacity import PREEMPTION_DELAY_S
from layerpool.models.interface import LayerFile
from layerpool.planner.memory import count_cache_capacity
from tests.known_issues import parametrize_trigger
from tests.planner.exhaustive import can_pack_exhaustively
from tests.planner.pools import COPY_LINK_SHARE, TICK_S, WEIGHT_BYTES, Pool

QUICK_SEED_COUNT = 12
REGRESSION_SEEDS = (48, 150, 210, 336, 452, 862, 1321, 72615, 501120)
REGRESSION_SEEDS += (800485, 801529, 802447, 802557)
FIRST_UNEVEN_SEED = 1000  # from which on layer sizes vary, and nodes are excluded and return
QUICK_UNEVEN_SEEDS = range(FIRST_UNEVEN_SEED, FIRST_UNEVEN_SEED + 4)
STREAM_DURATION_S = 10.0  # in which all streams end while no request is admitted
TRANSFER_FACTOR = 5  # on the rates of all transfers
MAX_IDLE_RECOVERY_S = 15.0  # without a completed or advancing transfer
MAX_IDLE_DRAIN_S = 45.0
FAULTS = (
    "kill",
    "kill",
    "restart",
    "drain",
    "drain",
    "throttle",
    "join",
    "shrink",
    "load",
    "leader",
)


class RandomPool(Pool):
    """Also preempts streams whose cache does not fit, and loads no weights beyond the memory.

    New requests replace finished streams at once, unless the planner limits admission.
    """

    def __init__(self, seed):
        self.generator = generator = random.Random(seed)
        node_count, layer_count = generator.randint(3, 9), generator.choice([6, 10, 16])
        ratio = generator.choice([1.3, 1.6, 2, 3])
        self._mean_gb = ratio * layer_count * WEIGHT_BYTES / 1e9 / node_count
        self._capacities = []
        self._admitted_count = 0
        self._fault_s = 0.0
        self._faults = FAULTS + ("exclude", "return", "shrink") * (seed >= FIRST_UNEVEN_SEED)
        self._disk_bytes_per_s = generator.choice([20e6, 100e6, 500e6])
        super().__init__(
            [self._draw_node() for _ in range(node_count)],
            layer_count,
            generator.choice([0, 1, 20, 100, 300]),
            generator.choice(["warm", "warm", "warm", "weights", "off"]),
            end_layer_ratio=generator.choice([1, 1, 1.3, 2]),
        )
        self.idle_s = 0.0
        self.events = []
        self._removed_nodes = {}
        self._excluded_nodes = {}
        if seed >= FIRST_UNEVEN_SEED:
            self._vary_layer_sizes()

    @property
    def token_count(self):
        return min(self.desired_token_count, self._admitted_count)

    def add_node(self, name, *values):
        super().add_node(name, *values)
        self.nodes[name].disk_bytes_per_s = self._disk_bytes_per_s

    def inject_fault(self):
        generator = self.generator
        fault, name = generator.choice(self._faults), generator.choice(sorted(self.nodes))
        self.events.append((self.now_s, fault, name))
        node, self._fault_s = self.nodes[name], self.now_s
        if fault == "kill" and len(self.nodes) > 1:
            self._removed_nodes[name] = node
            self.remove_node(name)
        elif fault == "restart" and self._removed_nodes:
            name, node = self._removed_nodes.popitem()
            self.nodes[name] = replace(node, loaded=set(), cached=set(), progress={})
            self.set_speed(name, node.speed)
        elif fault == "exclude" and len(self.nodes) > 1:
            self._excluded_nodes[name] = node
            self.remove_node(name)
        elif fault == "return" and self._excluded_nodes:
            name, node = self._excluded_nodes.popitem()
            self.nodes[name] = replace(node, cached=set(), progress={})
            self.set_speed(name, node.speed)
        elif fault == "drain":
            node.is_leaving = True
        elif fault == "throttle":
            self.throttle_node(name, 0.3)
        elif fault == "join":
            self.add_node(f"joiner-{len(self.events)}", *self._draw_node())
        elif fault == "shrink":
            node.memory_bytes = int(node.memory_bytes * generator.uniform(0.5, 0.9))
            self._evict_layers(name)
        elif fault == "load":
            self.stream_count = generator.choice([0, 1, 20, 100, 300])
        elif fault == "leader":
            self.replace_planner()

    def can_hold_model(self, nodes):
        memory_bytes = [node.memory_bytes for node in nodes]
        return can_pack_exhaustively(self.manifest, memory_bytes, self.manifest.min_context_tokens)

    def has_min_context(self):
        return not self.needs_recovery and self._capacities[-1] >= self.manifest.min_context_tokens

    def describe_state(self):
        lines = [f"{self.now_s} s, {self.standby_mode}, {self.stream_count} streams, {self.events}"]
        lines += [self.routes.describe(), self.planner._target.routes.describe()]
        lines += [
            f"{name} {node} {self.decision.holdings[name]}" for name, node in self.nodes.items()
        ]
        return "\n".join(lines)

    def _vary_layer_sizes(self):
        """The total stays the same. End layers are up to four times as large as the others."""
        generator, manifest = self.generator, self.manifest
        ratios = [generator.choice([1, 1.15]) for _ in manifest.layers]
        ratios[0], ratios[-1] = generator.uniform(1, 4), generator.uniform(1, 4)
        layers = tuple(LayerFile(int(manifest.weight_bytes * r / sum(ratios)), "") for r in ratios)
        self.manifest = msgspec.structs.replace(manifest, layers=layers)
        self.replace_planner(has_state=False)

    def _draw_node(self):
        generator = self.generator
        domain = generator.choice(["room-0", "room-1", ""])
        return generator.uniform(0.25, 1), self._mean_gb * generator.uniform(0.4, 1.6), domain

    def _get_required_token_count(self):
        """A recovery may preempt streams, and a second copy outlasts a growth of the reserve."""
        count = self.manifest.min_context_tokens if self.needs_recovery else self.token_count
        return min(count, super()._get_required_token_count())

    def _evict_layers(self, name):
        node = self.nodes[name]
        owned = self.routes.get_layers().get(name, frozenset())
        for layer in sorted(node.loaded, key=lambda layer: (layer in owned, layer)):
            if self.count_weight_bytes(node.loaded) > node.memory_bytes:
                node.loaded.remove(layer)
                node.cached.discard(layer)
                self.needs_recovery |= layer in owned

    def _transfer_layers(self):
        def list_progress():
            return [
                (set(node.loaded), set(node.cached), set(node.disk), dict(node.progress))
                for node in self.nodes.values()
            ]

        before = list_progress()
        super()._transfer_layers()
        self.idle_s = self.idle_s + TICK_S if list_progress() == before else 0.0
        capacities = [
            count_cache_capacity(self.manifest, self.nodes[name].memory_bytes, holdings)
            for name, holdings in self.decision.holdings.items()
            if any(holding.has_cache for holding in holdings)
        ]
        self._capacities.append(max(min(capacities, default=math.inf), 0))
        del self._capacities[: -round(PREEMPTION_DELAY_S / TICK_S)]
        self._update_streams()

    def _update_streams(self):
        if self.needs_recovery:
            self._fault_s = self.now_s
        if self.token_count > max(self._capacities):
            is_fault_recent = self.now_s - self._fault_s < PREEMPTION_DELAY_S + 1
            assert is_fault_recent, f"a planned move preempts streams: {self.describe_state()}"
        self._admitted_count = min(self.token_count, max(self._capacities))
        if not self.needs_recovery:
            ended_count = math.ceil(self.desired_token_count * TICK_S / STREAM_DURATION_S)
            limit = self.decision.admission_limit
            capacity = min(self._capacities[-1], math.inf if limit is None else limit)
            self._admitted_count = max(
                self._admitted_count - ended_count, min(capacity, self.desired_token_count)
            )


def run_until(pool, is_done, max_idle_s, description):
    """The timeout is the time in which one node receives and reads every layer twice."""
    node, manifest = next(iter(pool.nodes.values())), pool.manifest
    cache_bytes = pool.token_count * manifest.cache_bytes_per_token * manifest.layer_count
    copy_s = (manifest.weight_bytes + cache_bytes) / node.link_bytes_per_s / COPY_LINK_SHARE
    deadline_s = (
        pool.now_s + 2 * (copy_s + manifest.weight_bytes / node.disk_bytes_per_s) / TRANSFER_FACTOR
    )
    pool.idle_s = 0.0
    while not is_done():
        assert pool.idle_s < max_idle_s, f"{description} has no transfer: {pool.describe_state()}"
        assert pool.now_s < deadline_s + 90, f"{description} does not end: {pool.describe_state()}"
        pool.run(TICK_S, TRANSFER_FACTOR)


@pytest.mark.parametrize("seed", [*range(QUICK_SEED_COUNT), *REGRESSION_SEEDS, *QUICK_UNEVEN_SEEDS])
def test_recoveries_and_drains_end(seed):
    pool = RandomPool(seed).run(5)
    for _ in range(pool.generator.randint(1, 8)):
        pool.inject_fault()
        pool.run(pool.generator.choice([0.1, 0.5, 3, 10, 30]), TRANSFER_FACTOR)
    staying = [node for node in pool.nodes.values() if not node.is_leaving]
    assert pool.decision.fits or not pool.can_hold_model(staying)
    if pool.decision.fits:
        run_until(
            pool,
            lambda: not (pool.needs_recovery and pool.decision.fits),
            MAX_IDLE_RECOVERY_S,
            "the recovery",
        )
    if pool.can_hold_model(staying):
        leaving = [name for name, node in pool.nodes.items() if node.is_leaving]
        replay_count = pool.replay_count
        run_until(
            pool,
            lambda: not any(name in pool.routes.get_layers() for name in leaving),
            MAX_IDLE_DRAIN_S,
            "the drain",
        )
        assert pool.replay_count == replay_count
        run_until(pool, pool.has_min_context, MAX_IDLE_DRAIN_S, "the move for the minimum context")


@parametrize_trigger("stream_tokens", 1000, 32, "journal/planner-liveness.md")
def test_cutover_has_a_complete_copy(stream_tokens):
    """The pool asserts that each new owner has over 97% of the cache."""
    pool = Pool([(1.0, 64)] * 2, 4, 0, "weights").run(5)
    pool.stream_count, pool.stream_tokens = 300, stream_tokens
    pool.nodes["node-00"].is_leaving = True
    pool.run(60, transfer_factor=stream_tokens / 1000)
    assert "node-00" not in pool.routes.get_layers()


if __name__ == "__main__":
    for seed in range(*map(int, sys.argv[1:])):
        try:
            test_recoveries_and_drains_end(seed)
        except AssertionError as error:
            print(f"seed {seed}: {error}", flush=True)
