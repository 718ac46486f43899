"""Measures etcd failover: `python -m tests.coordinator.measure_failover [RUN_COUNT]`."""

import asyncio
import contextlib
import itertools
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from layerpool.store.etcd import EtcdStore
from layerpool.store.interface import StoreUnavailableError
from tests.coordinator.cluster import Cluster, RecordingWriter, wait_until


async def record_successes(operation, times_s):
    while True:
        with contextlib.suppress(StoreUnavailableError):
            assert await operation()
            times_s.append(time.monotonic())
        await asyncio.sleep(0.02)


async def measure_leader_fault(cluster, fault, samples):
    """The client prefers the leader's endpoint, which is the worst case."""
    leader = await cluster.find_leader()
    client = cluster.create_client([(leader + offset) % 3 for offset in range(3)])
    store = EtcdStore(client, cluster.authority.pool_id)
    live_lease, dead_lease = await store.grant_lease(3), await store.grant_lease(3)
    operations = {
        "renewal": lambda: store.renew_lease(live_lease),
        "commit": lambda: store.commit({"counter": b""}),
    }
    times_s = {name: [] for name in operations}
    tasks = [
        asyncio.create_task(record_successes(operation, times_s[name]))
        for name, operation in operations.items()
    ]
    await store.commit({"leader": b""}, lease_id=dead_lease)
    await asyncio.sleep(0.5)
    await store.renew_lease(dead_lease)
    start_s = time.monotonic()
    for process in cluster.get_process_tree(leader):
        process.kill() if fault == "kill" else process.suspend()
    while await store.get("leader"):
        await asyncio.sleep(0.02)
    samples[f"{fault}: the dead coordinator's 3 s lease ends"].append(time.monotonic() - start_s)
    for task in tasks:
        assert task.cancel()
    for name, times in times_s.items():
        gap_s = max(after - before for before, after in itertools.pairwise(times))
        samples[f"{fault}: longest {name} gap"].append(gap_s)
    cluster.kill_nodes(leader)
    start_s = time.monotonic()
    await cluster.start_voters(leader)
    samples["restart until the member votes"].append(time.monotonic() - start_s)


async def measure_pool_restart(cluster, writer, samples):
    cluster.kill_nodes(0, 1, 2)
    start_s = time.monotonic()
    starting = asyncio.create_task(cluster.start_voters(0, 1, 2))
    await asyncio.sleep(0.1)
    # The writer's client, unlike a coordinator's, would accept the answers of a single voter.
    await wait_until(lambda: "voting\n" in cluster.format_logs())
    await writer.wait_for_writes()
    samples["all killed: restart until 20 commits"].append(time.monotonic() - start_s)
    await starting
    samples["all killed: restart until three voters"].append(time.monotonic() - start_s)


async def measure_failover(run_count):
    samples = defaultdict(list)
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        try:
            await cluster.create_pool(3)
            async with RecordingWriter(cluster.store) as writer:
                for _ in range(run_count):
                    for fault in ("kill", "freeze"):
                        await measure_leader_fault(cluster, fault, samples)
                    await measure_pool_restart(cluster, writer, samples)
                    await writer.check_writes()
            print(f"{len(writer.revisions)} acknowledged writes, none lost")
        finally:
            await cluster.close()
    for name, values in samples.items():
        print(f"{name}: median {statistics.median(values):.2f} s, maximum {max(values):.2f} s")


if __name__ == "__main__":
    asyncio.run(measure_failover(int(sys.argv[1]) if len(sys.argv) > 1 else 5))
