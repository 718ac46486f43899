"""The candidates of each role, under every combination of cut connections between coordinators."""

import itertools

import pytest

from layerpool.coordinator.leadership import roles
from layerpool.coordinator.storage.control_state import ControlState, Reachability, format_claim
from layerpool.protocol.plans import PipelineMembers, PoolLayout
from layerpool.settings import Address

WORKERS = {0: ("w0", "w1", "w2"), 1: ("w3", "w4", "w5"), 2: ("w6", "w7", "w8")}
ALL_WORKERS = frozenset(itertools.chain(*WORKERS.values()))


def create_state(names, cuts=(), workers=None, incomplete_ids=None):
    """`cuts` has pairs of a connection's client and its server."""
    reachabilities = {
        name: Reachability(
            frozenset((workers or {}).get(name, ALL_WORKERS)),
            frozenset(server for client, server in cuts if client == name),
            frozenset((incomplete_ids or {}).get(name, ())),
        )
        for name in names
    }
    return ControlState(
        layout=PoolLayout(pipelines={key: PipelineMembers(item) for key, item in WORKERS.items()}),
        coordinators=dict.fromkeys(names, Address("127.0.0.1", 1)),
        reachabilities=reachabilities,
    )


def list_subsets(items):
    return [set(x) for count in range(len(items) + 1) for x in itertools.combinations(items, count)]


@pytest.mark.parametrize("names", ["a", "ab", "abc", "abcd"])
def test_any_candidates_serve_as_many_gateways_as_the_best_single_coordinator(names):
    for cuts in list_subsets(list(itertools.permutations(names, 2))):
        for idle_names in list_subsets(names)[:-1]:
            state = create_state(names, cuts, dict.fromkeys(idle_names, ()))
            candidates = roles.list_candidates(state)
            assert all(candidates.values()) and len(candidates) == 2 + len(WORKERS)
            holders = set(itertools.chain(*candidates.values()))
            served = {name for name in names if not any((name, x) in cuts for x in holders)}
            best_count = max(
                sum((client, server) not in cuts for client in names)
                for server in set(names) - idle_names
            )
            assert len(served) == best_count and holders <= served
            assert not idle_names & {*candidates[0], *candidates["layout"]}


@pytest.mark.parametrize("holder", ["a", "b"])
def test_roles_stay_with_their_holder_if_two_coordinators_lose_each_other(holder):
    state = create_state("ab", [("a", "b"), ("b", "a")])
    state.ledger = state.leaders[0] = format_claim(holder, 1), 1
    assert all(names == [holder] for names in roles.list_candidates(state).values())


def test_coordinator_loses_only_the_roles_that_need_the_workers_which_it_misses():
    candidates = roles.list_candidates(
        create_state("ab", workers={"a": ALL_WORKERS - {"w0", "w1"}})
    )
    both = ["a", "b"]
    assert candidates == {"ledger": both, "layout": ["b"], 0: ["b"], 1: both, 2: both}


@pytest.mark.parametrize("is_needed", [False, True])
@pytest.mark.parametrize("is_off", [False, True])
def test_one_missing_worker_moves_its_pipeline_only_if_that_restores_it(is_needed, is_off):
    workers = dict.fromkeys("ab" if is_off else "a", ALL_WORKERS - {"w0"})
    state = create_state("ab", (), workers, {"a": [0] * is_needed})
    assert ("a" not in roles.list_candidates(state)[0]) == (is_needed and not is_off)


def test_cut_pair_leaves_no_pipeline_with_a_coordinator_that_cannot_run_it():
    state = create_state("abc", [("a", "b"), ("b", "a")], {"c": ALL_WORKERS - {"w0"}}, {"c": [0]})
    state.ledger = state.leaders[0] = format_claim("c", 1), 1
    candidates = roles.list_candidates(state)
    assert (candidates[0], candidates["ledger"]) == (["a"], ["a", "c"])


@pytest.mark.parametrize("cuts", [(), [("a", "b"), ("b", "a")]])
def test_pipeline_leaves_for_a_coordinator_that_misses_another_worker(cuts):
    workers = {"a": ALL_WORKERS - {"w1"}, "b": ALL_WORKERS - {"w1"}, "c": ALL_WORKERS - {"w0"}}
    candidates = roles.list_candidates(create_state("abc", cuts, workers, {"c": [0]}))
    assert "a" in candidates[0] and "c" not in candidates[0]


def test_each_pipeline_has_a_candidate_whichever_workers_are_missed():
    missed_sets = list_subsets(WORKERS[0])
    for *missed, names in itertools.product(*[missed_sets] * 3, list_subsets("abc")):
        workers = {name: ALL_WORKERS - item for name, item in zip("abc", missed, strict=True)}
        for cuts in (), [("a", "b"), ("b", "a")]:
            state = create_state("abc", cuts, workers, {name: [0] for name in names})
            assert all(roles.list_candidates(state).values())


def test_resignation_is_delayed_and_then_final(monkeypatch):
    tracker, claim = roles.RoleTracker(), (format_claim("a", 1), 7)
    healthy, isolated = create_state("abc"), create_state("abc", [("b", "a"), ("c", "a")])
    steps = [(0, isolated), (2, healthy), (3, isolated), (5, isolated), (7, isolated), (8, healthy)]
    results = []
    for time_s, state in steps:
        monkeypatch.setattr(roles, "get_time_s", lambda time_s=time_s: time_s)
        tracker.apply_control_state(state)
        results.append((tracker.decide_resignation("ledger", claim), tracker.get_layout_manager()))
    assert results == [*[(False, "a")] * 4, (True, "b"), (True, "a")]
    assert not tracker.decide_resignation("ledger", (claim[0], 8))
