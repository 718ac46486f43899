"""Assigns each test to one tier, enforces the tier, and schedules the longest tests first.

A test's tier is its marker; without one, `multiprocess` if it uses one of `PROCESS_FIXTURES`;
otherwise the default of its directory. pyproject.toml describes the markers.
"""

import subprocess
from pathlib import Path

import pytest

TIERS = {"unit", "simulated", "multiprocess"}
DIRECTORY_TIERS = {  # the default of all others is `unit`
    "batches": "simulated",
    "gateway": "simulated",
    "planner": "simulated",
    "simulation": "simulated",
    "dashboard": "multiprocess",
    "pool": "multiprocess",
    "promises": "multiprocess",
}
PROCESS_FIXTURES = {"cluster", "lan", "mount_disk", "start_pool"}
# Other programs do not count, since libraries run some on their first use, such as `uname`.
PROCESS_NAME_PREFIXES = ("etcd", "layerpool", "python")
SIMULATED_TIMEOUT_S = 1800  # the longest take 100 s on a free core, and 350 s on a shared one
TESTS_DIRECTORY = Path(__file__).parent


def list_marked_tiers(item):
    return sorted(TIERS.intersection(marker.name for marker in item.iter_markers()))


def select_default_tier(item):
    directory_name = item.path.relative_to(TESTS_DIRECTORY).parts[0]
    # tests/simulation has a `start_pool` of its own, in virtual time.
    if directory_name != "simulation" and PROCESS_FIXTURES.intersection(item.fixturenames):
        return "multiprocess"
    return DIRECTORY_TIERS.get(directory_name, "unit")


def assign_tier(item):
    tiers = list_marked_tiers(item)
    if len(tiers) > 1:
        raise pytest.UsageError(f"{item.nodeid} has the tiers {tiers}; expected one")
    if not tiers:
        item.add_marker(select_default_tier(item))
    if item.get_closest_marker("simulated") and not item.get_closest_marker("timeout"):
        item.add_marker(pytest.mark.timeout(SIMULATED_TIMEOUT_S))


def order_items(items):
    """Spread the `long_running` tests over the first half of the others.

    xdist assigns a worker its next test in advance, so two adjacent tests can run in sequence.
    """
    long_items = [item for item in items if item.get_closest_marker("long_running")]
    other_items = [item for item in items if not item.get_closest_marker("long_running")]
    stride = max(len(other_items) // (2 * len(long_items) or 1), 1)
    for index, item in enumerate(long_items):
        other_items.insert(index * (stride + 1), item)
    return other_items


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(items):
    for item in items:
        assign_tier(item)
    yield  # `-m` deselects tests here
    items[:] = order_items(items)


@pytest.fixture(autouse=True)
def forbid_child_processes(request):
    """Fail at the teardown, since the code under test may catch an exception and retry."""
    if request.node.get_closest_marker("multiprocess"):
        yield
        return
    commands, initialize_process = [], subprocess.Popen.__init__

    def record_process(process, args, *other_arguments, **options):
        if isinstance(args, list | tuple) and Path(args[0]).name.startswith(PROCESS_NAME_PREFIXES):
            commands.append(args)
        initialize_process(process, args, *other_arguments, **options)

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(subprocess.Popen, "__init__", record_process)
        yield
    if commands:
        pytest.fail(f"the test started {commands[0]}, so it needs the marker `multiprocess`")
