"""The inference of switches, on a model network whose links are shared equally."""

import random
from collections import Counter

import pytest

from layerpool.planner.division.survey import SCREENING_ROUND_COUNT, survey_switches, update_groups
from layerpool.protocol.switches import SwitchGroup, SwitchMap


def run_survey(sizes, uplinks, seed, noise=0.1, slow_fraction=0.0, stall_fraction=0.0):
    """Return the result, the true groups and the number of rounds.

    Each transfer loses up to `noise` of its rate. `slow_fraction` of the nodes are always slow, and
    `stall_fraction` of the transfers are slow once.
    """
    rng = random.Random(seed)
    switches = {f"{s}-{i:02}": s for s, size in enumerate(sizes) for i in range(size)}
    limits = {n: rng.uniform(0.1, 0.5) if rng.random() < slow_fraction else 1 for n in switches}
    survey, ratios, round_count = survey_switches(sorted(switches), 0.6, rng), None, 0
    while True:
        try:
            transfers = survey.send(ratios)
        except StopIteration as stop:
            groups = [[n for n in switches if switches[n] == s] for s in range(len(sizes))]
            return stop.value, groups, round_count
        assert len({a for a, _ in transfers}) == len({b for _, b in transfers}) == len(transfers)
        paths = {t: list(enumerate(map(switches.get, t))) for t in transfers}
        paths = {t: path if path[0][1] != path[1][1] else [] for t, path in paths.items()}
        counts = Counter(end for path in paths.values() for end in path)
        ratios = {
            t: min(*map(limits.get, t), *(uplinks[end[1]] / counts[end] for end in path))
            * rng.uniform(1 - noise, 1)
            * (rng.random() if rng.random() < stall_fraction else 1)
            for t, path in paths.items()
        }
        round_count += 1


@pytest.mark.parametrize(
    ("sizes", "uplinks"),
    [
        ([8, 8, 8], [2, 1, 1]),
        ([12, 12], [2, 2]),
        ([4, 4], [1, 1]),
        ([20, 4], [1, 1]),
        ([43] * 7, [1] * 7),
    ],
)
@pytest.mark.parametrize("seed", range(4))
def test_groups_and_uplink_rates_are_found(sizes, uplinks, seed):
    result, groups, _ = run_survey(sizes, uplinks, seed, noise=0.2, stall_fraction=0.03)
    for (nodes, ratio), group, uplink in zip(sorted(result), groups, uplinks, strict=True):
        assert nodes == group
        assert 0.75 * uplink < ratio <= uplink


@pytest.mark.parametrize(("sizes", "uplinks"), [([24], [1]), ([8, 8, 8], [10, 10, 10])])
def test_network_without_a_bottleneck_takes_only_the_screening(sizes, uplinks):
    result, groups, round_count = run_survey(sizes, uplinks, 0)
    assert result == [([node for group in groups for node in group], 0.0)]
    assert round_count == SCREENING_ROUND_COUNT


@pytest.mark.parametrize("size", [6, 8, 12, 24])
@pytest.mark.parametrize(
    ("noise", "slow_fraction", "stall_fraction"),
    [(0.1, 0.4, 0), (0.9, 0, 0), (0.1, 0, 0.5), (0.5, 0.3, 0.3)],
)
def test_one_switch_is_never_split(size, noise, slow_fraction, stall_fraction):
    for seed in range(25):
        result, _, _ = run_survey([size], [1], seed, noise, slow_fraction, stall_fraction)
        assert result is None or len(result) == 1


def create_groups(*members):
    return [SwitchGroup(tuple(nodes), 1e8) for nodes in members]


def test_groups_keep_their_names_and_their_absent_nodes():
    first = update_groups({}, create_groups("abcx", "def"), {})
    second = update_groups(first, create_groups("defgh", "abc"), {})
    assert {name: "".join(group.nodes) for name, group in second.items()} == {
        "inferred-1": "abcx",
        "inferred-2": "defgh",
    }
    assert update_groups(second, [SwitchGroup(tuple("abc"))], {}) == second
    assert update_groups(second, [], {}) == second
    assert update_groups(second, [SwitchGroup(tuple("abde"))], {}) == {}


def test_label_names_its_group_and_wins():
    labels = {"a": "east", "b": "east", "c": "annex"}
    switch_map = SwitchMap(update_groups({}, create_groups("abcx", "def"), labels))
    switches = [switch_map.get_switch(name, labels.get(name, "")) for name in "acxdz"]
    assert switches == ["east", "annex", "east", "inferred-1", ""]
    assert switch_map.get_uplink_rate("east") == 1e8
