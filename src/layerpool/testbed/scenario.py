"""The scenario file: a model, a pool, a load and timed events. See docs/testbed.md."""

from __future__ import annotations

import json
import re
from collections import Counter
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from layerpool.configuration import read_toml

ORIGIN = "origin"
LOAD_GENERATOR = "load-generator"
MAX_NODE_COUNT = 480
SELECTORS = frozenset(
    {
        "most_layers",
        "most_decode_layers",
        "random",
        "migration_source",
        "migration_destination",
        "leader",
        "gateway",
    }
)
COORDINATOR_SELECTORS = frozenset({"leader", "gateway"})

Count = Annotated[int, Meta(ge=1, le=10**15)]
Positive = Annotated[float, Meta(gt=0, le=1e9)]
NonNegative = Annotated[float, Meta(ge=0, le=1e9)]
Fraction = Annotated[float, Meta(ge=0, le=1)]
Factor = Annotated[float, Meta(gt=0, le=1)]
Label = Annotated[str, Meta(min_length=1, max_length=64)]
Selectors = str | Annotated[tuple[str, ...], Meta(min_length=1)]
Action = Literal[
    "throttle",
    "kill",
    "pause",
    "partition",
    "limit_link",
    "limit_memory",
    "drain",
    "reclaim",
    "start",
    "burst",
]

# For each action: the required keys and the optional keys, besides `at_s` and `action`.
_EVENT_KEYS: dict[str, tuple[set[str], set[str]]] = {
    "throttle": ({"target", "factor"}, {"duration_s"}),
    "kill": ({"target"}, {"duration_s", "disk"}),
    "pause": ({"target"}, {"duration_s"}),
    "partition": ({"target"}, {"duration_s", "peer", "one_way"}),
    "limit_link": ({"target", "link_mbit_s"}, {"duration_s"}),
    "limit_memory": ({"target", "memory_gb"}, {"duration_s"}),
    "drain": ({"target"}, {"duration_s"}),
    "reclaim": ({"target"}, {"duration_s"}),
    "start": ({"target"}, set()),
    "burst": ({"request_count"}, {"prompt_tokens", "output_tokens"}),
}


class Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class ModelTable(Table, frozen=True):
    layer_count: Annotated[int, Meta(ge=1, le=1024)]
    layer_weight_bytes: Count
    cache_bytes_per_token: Count
    activation_bytes: Count
    max_context_tokens: Annotated[int, Meta(ge=2, le=2**24)]
    batch_cost_ms: NonNegative
    token_cost_ms: NonNegative
    context_cost_ms: NonNegative
    layer_cost_factors: dict[str, Positive] = {}

    def __post_init__(self) -> None:
        for key in self.layer_cost_factors.keys() - set(map(str, range(self.layer_count))):
            raise ValueError(
                f"layer_cost_factors key {key!r} is not a layer index below {self.layer_count}"
            )


class Switch(Table, frozen=True):
    name: Label
    uplink_mbit_s: Positive


class NetworkTable(Table, frozen=True):
    link_mbit_s: Positive
    switches: Annotated[tuple[Switch, ...], Meta(max_length=MAX_NODE_COUNT)] = ()
    label_switches: bool = False

    def __post_init__(self) -> None:
        for name, count in Counter(switch.name for switch in self.switches).items():
            if count > 1:
                raise ValueError(f"`switches` uses the name {name!r} {count} times")


class PoolTable(Table, frozen=True):
    coordinator_count: Annotated[int, Meta(ge=1, le=9)] = 1
    pipeline_count: Annotated[int, Meta(ge=1, le=MAX_NODE_COUNT)] | None = None
    speed_noise: Annotated[float, Meta(ge=0, lt=1)] = 0.0
    disk_gb: Positive | None = None
    disk_mb_s: Positive = 500.0


class Node(Table, frozen=True):
    name: Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,55}\Z")]
    memory_gb: Positive
    speed: Factor
    count: Annotated[int, Meta(ge=1, le=MAX_NODE_COUNT)] = 1
    link_mbit_s: Positive | None = None
    online: bool = True
    failure_domain: Label | None = None
    switch: Label | None = None  # None: the core


class LengthDistribution(Table, frozen=True):
    """Log-normal, clipped to `1..max`."""

    median: Positive
    sigma: Annotated[float, Meta(ge=0, le=10)]
    max: Annotated[int, Meta(ge=1, le=2**24)]


class DurationDistribution(Table, frozen=True):
    """Log-normal, clipped to `max`."""

    median: NonNegative
    sigma: Annotated[float, Meta(ge=0, le=10)]
    max: NonNegative


class LoadTable(Table, frozen=True):
    prompt_tokens: LengthDistribution
    output_tokens: LengthDistribution
    concurrency: Annotated[int, Meta(ge=1, le=100_000)] | None = None
    requests_per_hour: Positive | None = None
    api_key_count: Annotated[int, Meta(ge=1, le=100_000)] = 1
    api_key_zipf: Annotated[float, Meta(ge=0, le=10)] = 1.0
    cancel_fraction: Fraction = 0.0
    slow_reader_fraction: Fraction = 0.0
    turn_count: LengthDistribution | None = None
    think_time_s: DurationDistribution | None = None
    shared_prefix_tokens: Annotated[int, Meta(ge=0, le=2**24)] = 0

    def __post_init__(self) -> None:
        if (self.concurrency is None) == (self.requests_per_hour is None):
            raise ValueError("set exactly one of concurrency and requests_per_hour")
        if self.turn_count is None and (self.think_time_s or self.shared_prefix_tokens):
            raise ValueError("think_time_s and shared_prefix_tokens require turn_count")
        if self.turn_count and self.concurrency is None:
            raise ValueError("turn_count requires concurrency")

    @property
    def cache_group(self) -> str | None:
        """The group of all API keys; without conversations, each key has its own cache."""
        return "bench" if self.turn_count else None


class Event(Table, frozen=True):
    at_s: NonNegative
    action: Action
    target: Selectors | None = None
    duration_s: Positive | None = None
    factor: Factor | None = None
    disk: Literal["keep", "empty", "old"] | None = None
    peer: Selectors | None = None
    one_way: bool | None = None
    link_mbit_s: Positive | None = None
    memory_gb: Positive | None = None
    request_count: Annotated[int, Meta(ge=1, le=100_000)] | None = None
    prompt_tokens: LengthDistribution | None = None
    output_tokens: LengthDistribution | None = None

    def __post_init__(self) -> None:
        required, optional = _EVENT_KEYS[self.action]
        present = {key for key in self.__struct_fields__ if getattr(self, key) is not None}
        for key in sorted(required - present):
            raise ValueError(f"action {self.action!r} requires the key `{key}`")
        for key in sorted(present - required - optional - {"at_s", "action"}):
            raise ValueError(f"action {self.action!r} does not accept the key `{key}`")

    @property
    def targets(self) -> tuple[str, ...]:
        return (self.target,) if isinstance(self.target, str) else self.target or ()

    @property
    def peers(self) -> tuple[str, ...]:
        return (self.peer,) if isinstance(self.peer, str) else self.peer or ()


class Scenario(Table, frozen=True):
    name: Annotated[str, Meta(min_length=1)]
    duration_s: Positive
    model: ModelTable
    network: NetworkTable
    nodes: Annotated[tuple[Node, ...], Meta(min_length=1, max_length=MAX_NODE_COUNT)]
    load: LoadTable
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 0
    pool: PoolTable = PoolTable()
    events: tuple[Event, ...] = ()

    def __post_init__(self) -> None:
        if (node_count := sum(node.count for node in self.nodes)) > MAX_NODE_COUNT:
            raise ValueError(f"`nodes` has {node_count} nodes; the limit is {MAX_NODE_COUNT}")
        if (
            self.load.turn_count
            and self.load.shared_prefix_tokens > self.model.max_context_tokens - 2
        ):
            raise ValueError(
                "`load.shared_prefix_tokens` leaves no free token in `max_context_tokens`"
            )
        nodes = self.expand_nodes()
        for name, count in Counter(node.name for node in nodes).items():
            if count > 1:
                raise ValueError(f"`nodes` uses the name {name!r} {count} times")
            if name in SELECTORS | {ORIGIN, LOAD_GENERATOR} or name.startswith("coordinator-"):
                raise ValueError(f"`nodes` uses the reserved name {name!r}")
        switch_names = {switch.name for switch in self.network.switches}
        for index, node in enumerate(self.nodes):
            if node.switch and node.switch not in switch_names:
                raise ValueError(
                    f"`nodes[{index}].switch`: {node.switch!r} is not in `network.switches`"
                )
        online_count = sum(node.online for node in nodes)
        if not online_count:
            raise ValueError("`nodes` has no node with online = true")
        if (self.pool.pipeline_count or 1) > online_count:
            raise ValueError(f"`pool.pipeline_count` exceeds the {online_count} online nodes")
        for index, event in enumerate(self.events):
            self._check_event(f"events[{index}]", event, nodes)

    def _check_event(self, key: str, event: Event, nodes: list[Node]) -> None:
        if event.at_s >= self.duration_s:
            raise ValueError(f"`{key}.at_s` must be below duration_s = {self.duration_s:g}")
        hosts = set(self.list_hosts())
        for field, selectors in (("target", event.targets), ("peer", event.peers)):
            for selector in selectors:
                layers = parse_holders_selector(selector)
                layer = layers[-1] if layers else parse_layer_selector(selector)
                if not (
                    selector in hosts | SELECTORS
                    or (layer is not None and layer < self.model.layer_count)
                    or (selector == LOAD_GENERATOR and field == "peer")
                ):
                    raise ValueError(f"`{key}.{field}`: {selector!r} is no host, layer or selector")
        other_hosts = (hosts - {node.name for node in nodes}) | COORDINATOR_SELECTORS
        offline_names = {node.name for node in nodes if not node.online}
        for selector in event.targets:
            if event.action in ("drain", "reclaim", "limit_memory") and selector in other_hosts:
                raise ValueError(f"`{key}.target`: {event.action} needs a node, not {selector!r}")
            if event.action == "start" and selector not in offline_names:
                raise ValueError(f"`{key}.target`: {selector!r} is no node with online = false")

    def expand_nodes(self) -> list[Node]:
        """Return one entry per node, with its final name and link rate."""
        return [
            msgspec.structs.replace(
                node,
                name=node.name if node.count == 1 else f"{node.name}-{index}",
                count=1,
                link_mbit_s=node.link_mbit_s or self.network.link_mbit_s,
            )
            for node in self.nodes
            for index in range(node.count)
        ]

    def list_hosts(self) -> list[str]:
        coordinators = list_coordinator_names(self.pool.coordinator_count)
        return [*coordinators, ORIGIN, *(node.name for node in self.expand_nodes())]


def list_coordinator_names(coordinator_count: int) -> list[str]:
    return [f"coordinator-{index}" for index in range(coordinator_count)]


def parse_layer_selector(selector: str) -> int | None:
    match = re.fullmatch(r"layer:([0-9]{1,6})", selector)
    return int(match[1]) if match else None


def parse_holders_selector(selector: str) -> range:
    """Return the layers of `holders:FIRST-LAST`; none for any other selector."""
    match = re.fullmatch(r"holders:([0-9]{1,6})-([0-9]{1,6})", selector)
    return range(int(match[1]), int(match[2]) + 1) if match else range(0)


def read_scenario(path: Path) -> Scenario:
    return read_toml(path, Scenario)


def format_scenario(scenario: Scenario) -> str:
    """Return the text of a file that `read_scenario` reads as `scenario`."""
    return "".join(f"{entry}\n" for entry in _format_entries(msgspec.to_builtins(scenario)))


def _format_entries(table: dict[str, object]) -> list[str]:
    return [f"{key} = {_format_value(value)}" for key, value in table.items() if value is not None]


def _format_value(value: object) -> str:
    if isinstance(value, dict):
        return f"{{ {', '.join(_format_entries(value))} }}"
    if isinstance(value, list | tuple):
        separator = "\n  " if value and isinstance(value[0], dict) else ""
        return f"[{', '.join(separator + _format_value(item) for item in value)}]"
    return json.dumps(value, ensure_ascii=False)
