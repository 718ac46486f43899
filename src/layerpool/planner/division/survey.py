"""Infers which nodes share an uplink from concurrent transfers (journal/switch-inference.md).

In a round, each node sends to one node and receives from another. A transfer within a switch keeps
its port's rate, and those across an uplink share it. Random rounds suggest groups; a grouping
counts only if further rounds, which are designed to refute it, confirm it every time.
"""

from __future__ import annotations

import random
from collections import Counter, defaultdict
from collections.abc import Generator, Mapping, Sequence
from itertools import chain, count
from statistics import median

import numpy as np
from numpy.typing import NDArray

from layerpool.protocol.switches import SwitchGroup

Transfer = tuple[str, str]  # the source and the destination
Ratios = dict[Transfer, float]  # rates, relative to a typical port's; a failed transfer has none
Group = tuple[list[str], float]  # its nodes, and its uplink's rate relative to a typical port's
Survey = Generator[list[Transfer], Ratios, list[Group] | None]

SCREENING_ROUND_COUNT = 3  # twice as many if many transfers have no result
MAX_SLOW_FRACTION = 0.1  # of the screening's transfers, on one switch
FAST_TRANSFERS_PER_NODE = 4  # sent before a grouping is tried; each links two nodes
MAX_ROUND_COUNT = 20  # random ones, for each attempt
ATTEMPT_COUNT = 2
PLACEMENT_ROUND_COUNT = 3
CONFIRMATION_COUNT = 3
MIN_GROUP_SIZE = 3
MAX_CROSSING_RATIO = 0.65  # of the rates of the same nodes' transfers across and within groups
REFINEMENT_COUNT = 5


def survey_switches(nodes: Sequence[str], slow_ratio: float, rng: random.Random) -> Survey:
    """Yield each round's transfers, and receive their ratios.

    Return the groups, or None if slow transfers follow no grouping. If few transfers are below
    `slow_ratio`, all `nodes` are one group. A node whose transfers are all slow is in no group.
    """
    rounds: list[Ratios] = []
    for _ in range(2 * SCREENING_ROUND_COUNT):
        rounds.append((yield _draw_permutation(nodes, rng)))
        if len(_list_ratios(rounds)) > (SCREENING_ROUND_COUNT - 1) * len(nodes):
            break
    if len(ratios := _list_ratios(rounds)) < len(nodes):
        return None
    if (ratios < slow_ratio).mean() <= MAX_SLOW_FRACTION:
        return [(list(nodes), 0.0)]
    for attempt in range(1, ATTEMPT_COUNT + 1):
        for _ in range(MAX_ROUND_COUNT):
            rounds.append((yield _draw_permutation(nodes, rng)))
            fast_count = (_list_ratios(rounds) > _find_threshold(rounds)).sum()
            if fast_count >= attempt * FAST_TRANSFERS_PER_NODE * len(nodes):
                break
        groups = _cluster_nodes(nodes, rounds)
        for _ in range(PLACEMENT_ROUND_COUNT):
            if not (unplaced := sorted(set(nodes).difference(*groups))):
                break
            rounds.append((yield _draw_placement_round(groups, unplaced, rng)))
            groups = _cluster_nodes(nodes, rounds)
        if len(groups) > 1 and (yield from _confirm_groups(groups, rounds, rng)):
            for group in groups:  # alone, so that slower uplinks do not limit it
                others = _interleave_groups([other for other in groups if other is not group], rng)
                rounds.append((yield list(zip(group, others, strict=False))))
            return [(group, _estimate_uplink_ratio(group, groups, rounds)) for group in groups]
    return None


def _list_ratios(rounds: list[Ratios]) -> NDArray[np.float64]:
    return np.array([min(ratio, 1.0) for ratios in rounds for ratio in ratios.values()])


def _estimate_uplink_ratio(
    group: list[str], groups: list[list[str]], rounds: list[Ratios]
) -> float:
    """Return the rate of the uplink of `group`, as a ratio of the port rate.

    Other traffic takes a part of the uplink, so the highest sum is the closest.
    """
    inside = set(group)
    outside = set[str]().union(*groups) - inside
    return max(
        sum(
            ratio
            for (sender, receiver), ratio in ratios.items()
            if sender in inside and receiver in outside
        )
        for ratios in rounds
    )


def _create_ring(nodes: Sequence[str]) -> list[Transfer]:
    return list(zip(nodes, [*nodes[1:], nodes[0]], strict=True))


def _draw_permutation(nodes: Sequence[str], rng: random.Random) -> list[Transfer]:
    return _create_ring(rng.sample(nodes, len(nodes)))


def _draw_placement_round(
    groups: list[list[str]], unplaced: list[str], rng: random.Random
) -> list[Transfer]:
    """Let `unplaced` nodes meet each other and the smallest group, which random rounds seldom do.

    A node of the other groups follows each pair of them, which keeps the uplinks full.
    """
    smallest = min(groups, key=len) if len(groups) > 1 else []
    candidates = rng.sample([*unplaced, *smallest], len(unplaced) + len(smallest))
    others = [node for group in groups if group is not smallest for node in group]
    rng.shuffle(others)
    ring = []
    for index, node in enumerate(candidates):
        ring += [node, others.pop()] if index % 2 and others else [node]
    return _create_ring(ring + others)


def _interleave_groups(groups: list[list[str]], rng: random.Random) -> list[str]:
    """Return the nodes in an order in which each group is spread evenly."""
    positions = {
        node: (index + 0.5) / len(group)
        for group in rng.sample(groups, len(groups))
        for index, node in enumerate(rng.sample(group, len(group)))
    }
    return sorted(positions, key=positions.__getitem__)


def _find_threshold(rounds: list[Ratios]) -> float:
    """Return the ratio that divides slow from fast transfers with the least variance (Otsu)."""
    ratios = np.sort(_list_ratios(rounds))
    low_counts, sums = np.arange(1, len(ratios)), ratios.cumsum()[:-1]
    lows, highs = sums / low_counts, (ratios.sum() - sums) / low_counts[::-1]
    index = np.argmax(low_counts * low_counts[::-1] * (highs - lows) ** 2)
    return float(lows[index] + highs[index]) / 2


def _cluster_nodes(nodes: Sequence[str], rounds: list[Ratios]) -> list[list[str]]:
    """Group the nodes so that fast transfers stay within groups (correlation clustering)."""
    indexes, threshold = {node: index for index, node in enumerate(nodes)}, _find_threshold(rounds)
    affinities = np.zeros((len(nodes), len(nodes)))
    for (source, destination), ratio in chain.from_iterable(map(dict.items, rounds)):
        affinities[indexes[source], indexes[destination]] += min(ratio, 1.0) - threshold
    affinities += affinities.T
    labels = np.arange(len(nodes))
    for _ in range(REFINEMENT_COUNT):
        members = (labels == np.arange(len(nodes))[:, None]).astype(float)
        sums = members @ affinities @ members.T
        while True:
            np.fill_diagonal(sums, 0.0)
            kept, merged = np.unravel_index(sums.argmax(), sums.shape)
            if sums[kept, merged] <= 0:
                break
            labels[labels == merged] = kept
            sums[kept] += sums[merged]
            sums[:, kept] += sums[:, merged]
            sums[merged] = sums[:, merged] = 0.0
        for index in range(len(nodes)):
            gains = np.bincount(labels, affinities[index], len(nodes))
            labels[index] = gains.argmax() if gains.max() > gains[labels[index]] else labels[index]
    groups = defaultdict(list)
    for node, label in zip(nodes, labels, strict=True):
        groups[label].append(node)
    return [group for group in groups.values() if len(group) >= MIN_GROUP_SIZE]


def _confirm_groups(
    groups: list[list[str]], rounds: list[Ratios], rng: random.Random
) -> Generator[list[Transfer], Ratios, bool]:
    """Compare each group's transfers to others with those within it, and add both to `rounds`.

    The same nodes send and receive in both, so slow nodes and ports cancel out.
    """
    indexes = {node: index for index, group in enumerate(groups) for node in group}
    for _ in range(CONFIRMATION_COUNT):
        within = yield [transfer for group in groups for transfer in _draw_permutation(group, rng)]
        ring = _create_ring(_interleave_groups(groups, rng))
        across = yield [transfer for transfer in ring if len({*map(indexes.get, transfer)}) > 1]
        rounds += [within, across]
        sent, received = (
            {transfer[end]: ratio for transfer, ratio in within.items()} for end in (0, 1)
        )
        slowdowns = defaultdict(list)
        for (source, destination), ratio in across.items():
            if expected_ratio := min(sent.get(source, 0.0), received.get(destination, 0.0), 1.0):
                slowdowns[indexes[source]].append(ratio / expected_ratio)
        if any(
            median(slowdowns[index] or [1.0]) > MAX_CROSSING_RATIO for index in range(len(groups))
        ):
            return False
    return True


def update_groups(
    previous: Mapping[str, SwitchGroup], found: Sequence[SwitchGroup], labels: Mapping[str, str]
) -> dict[str, SwitchGroup]:
    """Name the groups that a survey has `found`, by their nodes' `labels` or `previous` names.

    Other nodes follow the majority of their previous group. One group alone is no topology.
    """
    old_names = {node: name for name, group in previous.items() for node in group.nodes}
    new_names: dict[str, str] = {}
    rates = {name: group.uplink_bytes_per_s for name, group in previous.items()}
    for group in sorted(found, key=lambda group: -len(group.nodes)):
        votes = [
            name
            for names in (labels, old_names)
            for name, _ in Counter(
                names[name] for name in group.nodes if names.get(name)
            ).most_common()
        ]
        taken = {*new_names.values()}
        unused = (
            name for index in count(1) if (name := f"inferred-{index}") not in {*previous, *taken}
        )
        name = next((name for name in votes if name not in taken), None) or next(unused)
        new_names |= dict.fromkeys(group.nodes, name)
        rates[name] = group.uplink_bytes_per_s or rates.get(name, 0.0)
    members: dict[str, list[str]] = defaultdict(list)
    for name, group in previous.items():
        successors = Counter(new_names[node] for node in group.nodes if node in new_names)
        successor = max(successors, key=successors.__getitem__, default=name)
        members[successor] += [node for node in group.nodes if node not in new_names]
    for node, name in new_names.items():
        members[name].append(node)
    groups = {
        name: SwitchGroup(tuple(sorted(members[name])), rates[name]) for name in sorted(members)
    }
    return groups if len(groups) > 1 else {}
