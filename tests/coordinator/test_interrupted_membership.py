"""A join, a rejoin and a recovery survive a kill after each change to the member's files."""

import itertools

import pytest

from tests.coordinator.cluster import wait_until

pytestmark = pytest.mark.long_running


@pytest.mark.parametrize("procedure", ["join", "rejoin", "recovery"])
async def test_kill_after_each_step_loses_no_write(cluster, procedure):
    """Among equal logs c1 is the source, so c0 rejoins it. The other member's disk is then lost."""
    await cluster.create_pool(2)
    victim, other = (1, 0) if procedure == "recovery" else (0, 1)
    for step_count in itertools.count(1):
        await cluster.store.commit({f"steps/{step_count}": b""})
        cluster.kill_nodes(0, 1)
        if procedure == "join":
            cluster.replace_disk(victim, "empty")
        cluster.start_node(other)
        cluster.start_node(victim, kill_step_count=step_count)
        await wait_until(
            lambda: cluster.processes[victim].poll() or "voting\n" in cluster.read_log(victim),
            cluster.format_logs,
        )
        if cluster.processes[victim].poll() is None:
            break
        cluster.kill_nodes(0, 1)
        if procedure != "join":
            cluster.replace_disk(other, "empty")
        await cluster.start_voters(0, 1)
        assert len(await cluster.store.get_prefix("steps/")) == step_count, cluster.format_logs()
    assert step_count > 4
