"""Measures how long a large write stops the store if the only follower has a slow link. As root:

    unshare --net python -m tests.store.measure_slow_link MBIT_PER_S VALUE_BYTES SIDE FREEZE_S

SIDE is `leader` or `follower`, the writer's end of the link. The follower is frozen for FREEZE_S
during the write, which is repeated until it is acknowledged.
"""

import asyncio
import contextlib
import itertools
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from layerpool.store.etcd import EtcdStore
from layerpool.store.interface import StoreUnavailableError
from tests.coordinator.cluster import Cluster, suspend_processes

TOTAL_BYTES = 800_000
MAX_DURATION_S = 90
QUEUE_S = 0.1  # of the link


def run_command(text):
    subprocess.run(text.split(), check=True)


def limit_link(mbit_per_s, ports, remote_client_port):
    """`ports` has the peer port of the writer's side first. Each direction has its own queue."""
    run_command("tc qdisc add dev lo root handle 1: htb r2q 100")
    for index, (source_port, target_port) in enumerate([ports, ports[::-1]], 1):
        run_command(f"tc class add dev lo parent 1: classid 1:{index} htb rate {mbit_per_s}mbit")
        limit = int(QUEUE_S * mbit_per_s * 125_000)
        run_command(f"tc qdisc add dev lo parent 1:{index} bfifo limit {limit}")
        client_match = f"{'dport' if index == 1 else 'sport'} {remote_client_port}"
        for match in (f"sport {source_port}", f"dport {target_port}", client_match):
            run_command(
                f"tc filter add dev lo parent 1: protocol ip u32 match ip {match} 0xffff "
                f"flowid 1:{index}"
            )


async def commit_until_acknowledged(store, puts):
    while True:
        with contextlib.suppress(StoreUnavailableError):
            return await store.commit(puts)


async def measure_outage(cluster, mbit_per_s, value_bytes, side, freeze_s):
    await cluster.create_pool(3)
    leader_index = await cluster.find_leader()
    follower_index, dead_index = {0, 1, 2} - {leader_index}
    cluster.kill_nodes(dead_index)
    indexes = [leader_index, follower_index][:: 1 if side == "leader" else -1]
    store = EtcdStore(cluster.create_client(indexes), cluster.authority.pool_id)
    await commit_until_acknowledged(store, {"earlier": b""})
    ports = [cluster.get_port(index) for index in indexes]
    limit_link(mbit_per_s, [port + 3 for port in ports], ports[1] + 2)
    acknowledgment_times_s = [start_s := time.monotonic()]

    async def write_small_values():
        while True:
            await commit_until_acknowledged(store, {"small": b""})
            acknowledgment_times_s.append(time.monotonic())
            await asyncio.sleep(0.3)

    async def freeze_follower():
        await asyncio.sleep(0.2)
        suspend_processes(processes := cluster.get_process_tree(follower_index) if freeze_s else [])
        await asyncio.sleep(freeze_s)
        for process in processes:
            process.resume()

    tasks = [asyncio.create_task(write_small_values()), asyncio.create_task(freeze_follower())]
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(MAX_DURATION_S):
            for index in range(TOTAL_BYTES // value_bytes):
                await commit_until_acknowledged(store, {f"large/{index}": bytes(value_bytes)})
            await commit_until_acknowledged(store, {"later": b""})
    times_s = [*acknowledgment_times_s, time.monotonic()]
    for task in tasks:
        task.cancel()
    gap_s = max(later - earlier for earlier, later in itertools.pairwise(times_s))
    print(f"{sys.argv[1:]}: written after {times_s[-1] - start_s:.1f} s, longest gap {gap_s:.1f} s")


async def main(mbit_per_s, value_bytes, side, freeze_s):
    run_command("ip link set lo up mtu 1500 gso_max_segs 1")
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        try:
            await measure_outage(
                cluster, float(mbit_per_s), int(value_bytes), side, float(freeze_s)
            )
        finally:
            await cluster.close()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
