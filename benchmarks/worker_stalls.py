"""Measures how long a worker's event loop, and so its heartbeat, stalls while it moves gigabytes.

One process runs the production worker with real-sized layers, a busy compute thread and no leader.
It prints the longest stall of each phase. It needs 20 GB of memory, and `--cpu-factor` needs Linux.
"""

from __future__ import annotations

import argparse
import asyncio
import hashlib
import itertools
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from blake3 import blake3
from link_transfers import BusyLayer

from layerpool.desktop.operating_system import run_event_loop
from layerpool.models.interface import BLOCK_TOKEN_COUNT, LayerFile, ModelManifest
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import Assignment, CacheSegment, CacheUpdate, LiveSequences
from layerpool.protocol.plans import Holding, Plan, Stage
from layerpool.security.authority import create_identity, create_pool_authority
from layerpool.security.credentials import issue_credentials
from layerpool.settings import Address, WorkerLimits, WorkerSettings
from layerpool.testbed.faults.throttle import Throttle, select_throttle_method
from layerpool.testbed.hosts.cleanup import CleanupProcess
from layerpool.testbed.hosts.processes import ProcessGroup
from layerpool.testbed.options import ThrottleMethod
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.tasks import TaskSet
from layerpool.worker.host import Host
from layerpool.worker.runtime import WorkerRuntime

LAYER_COUNT = 8
WEIGHT_LAYER_COUNT = 3
LAYER_BYTES = 1_750_000_000
ENTRY_BYTES = 4096
SEQUENCE_IDS = list(range(1, 401))
SEQUENCE_LENGTH = 704
PUSH_INTERVAL_S = 0.16
SAMPLE_INTERVAL_S = 0.01
PHASE_DURATION_S = 6.0


def create_manifest(directory: Path) -> ModelManifest:
    """Write sparse files of zeros, whose sizes make the digests distinct."""
    hasher, layers = blake3(), []
    for _ in range(LAYER_BYTES // 10**6):
        hasher.update(bytes(10**6))
    directory.mkdir()
    for index in range(LAYER_COUNT):
        layers.append(LayerFile(LAYER_BYTES + index, hasher.hexdigest()))
        with (directory / f"{hasher.hexdigest()}.bin").open("wb") as file:
            file.truncate(LAYER_BYTES + index)
        hasher.update(bytes(1))
    return ModelManifest(
        name="benchmark",
        backend="benchmark",
        digest="benchmark",
        layers=tuple(layers),
        activation_bytes=16384,
        cache_bytes_per_token=ENTRY_BYTES,
        max_context_tokens=8192,
        vocabulary_size=1,
        end_token_ids=(),
        known_answer="",
        config={},
    )


def compute_forever() -> None:
    while True:
        hashlib.pbkdf2_hmac("sha256", b"", b"", 10_000)


class Follower:
    """A standby of an owner that exists only as the stamp of its pushes."""

    def __init__(self, directory: Path, is_throttled: bool) -> None:
        identity = create_identity("follower", "worker", "token")
        endpoint = Endpoint(
            "follower", issue_credentials(directory, create_pool_authority(), identity)
        )
        self._leader = Stamp(endpoint.pool_id, 0, 1, "leader", 1)
        self._owner = Stamp(endpoint.pool_id, 0, 1, "owner", 1)
        self._degraded_nodes = frozenset(["follower"] * is_throttled)
        self._serials = itertools.count(1)
        self._live_ids = SEQUENCE_IDS
        backend: Any = BusyLayer(1)
        self._runtime = WorkerRuntime(
            WorkerSettings(endpoint.name, directory, Address("", 0), ()),
            Host(),
            endpoint,
            create_manifest(directory / "layers"),
            backend,
            TaskSet(),
            lambda message: None,
            lambda layer: asyncio.sleep(1),
        )
        self._runtime.set_limits(WorkerLimits(10**12, 10**11))
        self._node = self._runtime.node

    async def run_phases(self) -> None:
        caches = [Holding(layer, has_weights=False) for layer in range(LAYER_COUNT)]
        weights = [Holding(layer) for layer in range(WEIGHT_LAYER_COUNT)]
        await self._measure("idle", lambda: self._assign_holdings([]))
        await self._measure("join with 6 caches", lambda: self._assign_holdings(caches[:6]))
        await self._fill_caches()
        await self._measure("add 2 caches", lambda: self._assign_holdings(caches))
        await self._fill_caches()
        await self._measure(
            "read 3 layers",
            lambda: self._assign_holdings(weights + caches[WEIGHT_LAYER_COUNT:]),
            lambda: len(self._node.layers) == WEIGHT_LAYER_COUNT,
        )
        await self._measure("free half of the streams", self._finish_streams)
        await self._measure("drop all layers", lambda: self._assign_holdings([]))
        limits = WorkerLimits(10**12, 0)
        await self._measure("delete the files", lambda: self._runtime.set_limits(limits))

    async def _measure(
        self, name: str, start: Callable[[], None], is_done: Callable[[], bool] = lambda: True
    ) -> None:
        start_s = sampled_s = pushed_s = time.monotonic()
        longest_s = 0.0
        start()
        while sampled_s - start_s < PHASE_DURATION_S or not is_done():
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            longest_s, sampled_s = max(longest_s, time.monotonic() - sampled_s), time.monotonic()
            if sampled_s - pushed_s > PUSH_INTERVAL_S:
                pushed_s = sampled_s
                self._push_entries(next(self._serials))
        resident_gb = Host().get_resident_bytes() / 1e9
        print(f"{name:26} {longest_s:6.2f} s; {resident_gb:4.1f} GB resident", flush=True)

    def _assign_holdings(self, holdings: list[Holding]) -> None:
        plan = Plan(
            pipeline_id=0,
            epoch=1,
            revocation_epoch=1,
            first_microbatch_id=0,
            leader="leader",
            leader_incarnation=1,
            stages=(Stage("owner", 0, LAYER_COUNT),),
            incarnations={"owner": 1},
            reason="",
        )
        serial, degraded_nodes = next(self._serials), self._degraded_nodes
        self._node.handle_leader_message(
            Assignment(self._leader, 1, serial, (plan,), tuple(holdings), {}, degraded_nodes, None)
        )

    def _push_entries(self, serial: int) -> None:
        """Push one new entry of each stream, for the next of the cached layers."""
        if layers := list(self._node.cache.layers):
            ids, count = self._live_ids, len(self._live_ids)
            layer = layers[serial % len(layers)]
            segment = CacheSegment([layer], ids, [SEQUENCE_LENGTH - 1] * count, [1] * count)
            update = CacheUpdate(self._owner, [segment])
            self._node.handle_cache_update(update, bytes(count * ENTRY_BYTES))

    async def _fill_caches(self) -> None:
        """Stands for the completed copies."""
        cache = self._node.cache
        slot_count = cache.used_block_count * BLOCK_TOKEN_COUNT
        for layer in cache.layers:
            for start in range(0, slot_count, 512):
                np.copyto(cache.layers[layer].entries[start : min(start + 512, slot_count)], 1)
        await asyncio.sleep(1)

    def _finish_streams(self) -> None:
        self._live_ids = SEQUENCE_IDS[::2]
        message = LiveSequences(self._leader, self._live_ids, SEQUENCE_IDS[-1] + 1)
        self._node.handle_leader_message(message)


async def run_follower(is_throttled: bool) -> None:
    with tempfile.TemporaryDirectory() as directory:
        follower = Follower(Path(directory), is_throttled)
        threading.Thread(target=compute_forever, daemon=True).start()
        await follower.run_phases()


def run_throttled_child(cpu_factor: float) -> None:
    cleanup, method = CleanupProcess(), select_throttle_method(ThrottleMethod.AUTO)
    with tempfile.NamedTemporaryFile("r") as log:
        child = ProcessGroup([sys.executable, __file__, "--is-child"], cleanup, Path(log.name))
        throttle = Throttle(method, child, cpu_factor, cleanup)
        while child.get_exit_code() is None:
            time.sleep(0.5)
            print(log.read(), end="", flush=True)
        throttle.remove()
    cleanup.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cpu-factor", type=float, help="limit the worker to this share of a core")
    parser.add_argument("--is-child", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.cpu_factor:
        run_throttled_child(arguments.cpu_factor)
    else:
        run_event_loop(run_follower(is_throttled=arguments.is_child))


if __name__ == "__main__":
    main()
