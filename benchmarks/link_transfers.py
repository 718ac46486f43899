"""Measures copies beside a decode route at real size, with the production worker and no leader.

Start it on four machines with limited links, with the same `--hosts` and each `--index`. Workers 0
to 2 run nine layers each in a closed loop. Worker 1 follows worker 0, and worker 3 follows worker
1. In each phase but "none", worker 1 also copies two layers from workers 2 and 3. Each worker
prints one line for each phase. Worker 0 hands a throwaway authority to whoever connects first.
"""

from __future__ import annotations

import argparse
import asyncio
import hashlib
import importlib
import itertools
import statistics
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from blake3 import blake3

from layerpool.desktop.operating_system import run_event_loop
from layerpool.models.interface import (
    BatchLayout,
    ByteArray,
    IndexArray,
    LayerFile,
    ModelManifest,
    YieldCallback,
)
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import (
    Assignment,
    Message,
    Microbatch,
    MicrobatchResult,
    Row,
    WeightSources,
)
from layerpool.protocol.plans import Holding, Plan, Stage
from layerpool.protocol.routes import Route
from layerpool.security.authority import PoolAuthority, create_identity, create_pool_authority
from layerpool.security.credentials import issue_credentials
from layerpool.settings import Address, WorkerLimits, WorkerSettings
from layerpool.transport.connection import Connection
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.tasks import TaskSet
from layerpool.worker.host import Host
from layerpool.worker.runtime import WorkerRuntime
from layerpool.worker.weights import disk as weight_disk
from layerpool.worker.weights.server import WeightServer

PORT = 7500
LAYER_COUNT = 27
COPIED_LAYERS = (18, 19)
COPIED_WEIGHT_BYTES = 10**9
IDLE_SEQUENCE_IDS = range(10**6, 10**6 + 150)  # their cache is what a copy moves
IDLE_SEQUENCE_LENGTH = 1000
ACTIVATION_BYTES = 16384
ENTRY_BYTES = 4096
ROW_COUNT = 32
MICROBATCH_COUNT = 3
LAYER_COST_S = 0.0044
SETTLE_DURATION_S = 2.0
NAMES = [f"worker-{index}" for index in range(4)]
HELD_LAYERS = [range(9), [*range(9, 18), *range(9)], range(18, 27), range(9, 18)]


class BusyLayer:
    """Spends LAYER_COST_S of CPU time without the GIL. It is its own backend."""

    row_checksum_function = None

    def __init__(self, scale: int) -> None:
        start_s = time.thread_time()
        hashlib.pbkdf2_hmac("sha256", b"", b"", 500_000)
        self._iteration_count = round(500_000 * LAYER_COST_S / (time.thread_time() - start_s))
        self._activation_bytes = ACTIVATION_BYTES // scale
        self.cpu_s = 0.0

    def embed(self, token_ids: IndexArray) -> ByteArray:
        return np.ones((len(token_ids), self._activation_bytes), np.uint8)

    def forward(
        self,
        activations: ByteArray,
        layout: BatchLayout,
        cache: ByteArray,
        yield_thread: YieldCallback | None = None,
        checksums: None = None,
    ) -> ByteArray:
        start_s = time.thread_time()
        cache[layout.token_slots] = 1
        hashlib.pbkdf2_hmac("sha256", b"", b"", self._iteration_count)
        self.cpu_s += time.thread_time() - start_s
        return activations

    def list_row_ranges(self, layer_index: int) -> list[object]:
        return []

    def load_layer(self, layer_index: int, weights: ByteArray, checksums: object) -> BusyLayer:
        return self

    def create_probe_layer(self) -> BusyLayer:
        return self

    def set_spare_memory(self, size_bytes: int) -> None:
        pass

    def get_statistics(self) -> dict[str, float]:
        return {"layer_cpu_s": self.cpu_s}


def create_manifest(scale: int) -> ModelManifest:
    """All weights are zeros; the sizes make the digests distinct."""
    sizes = [
        COPIED_WEIGHT_BYTES // scale * (i in COPIED_LAYERS) + i + 1 for i in range(LAYER_COUNT)
    ]
    return ModelManifest(
        name="benchmark",
        backend="benchmark",
        digest="benchmark",
        layers=tuple(LayerFile(size, blake3(bytes(size)).hexdigest()) for size in sizes),
        activation_bytes=ACTIVATION_BYTES // scale,
        cache_bytes_per_token=ENTRY_BYTES // scale,
        max_context_tokens=8192,
        vocabulary_size=1,
        end_token_ids=(),
        known_answer="",
        config={},
    )


async def share_authority(host: str, index: int) -> PoolAuthority:
    """Returns on all workers at the same time."""
    if index:
        while True:
            try:
                reader, _ = await asyncio.open_connection(host, PORT + 1)
                return msgspec.json.decode(await reader.read(), type=PoolAuthority)
            except OSError:
                await asyncio.sleep(0.2)
    authority = create_pool_authority()
    writers: asyncio.Queue[asyncio.StreamWriter] = asyncio.Queue()
    server = await asyncio.start_server(lambda _, w: writers.put_nowait(w), host, PORT + 1)
    for writer in [await writers.get() for _ in NAMES[1:]]:
        writer.write(msgspec.json.encode(authority))
        writer.close()
    server.close()
    return authority


class BenchmarkWorker:
    def __init__(
        self, arguments: argparse.Namespace, endpoint: Endpoint, manifest: ModelManifest
    ) -> None:
        self._arguments = arguments
        self._index: int = arguments.index
        self._endpoint = endpoint
        self._addresses = {n: Address(h, PORT) for n, h in zip(NAMES, arguments.hosts, strict=True)}
        self._tasks = TaskSet()
        self._serials = itertools.count(1)
        self._sent_s: dict[int, float] = {}
        self._cycles_s: list[float] = []
        self._result_connection: Connection | None = None
        directory = arguments.directory / "layers"
        directory.mkdir()
        for layer, file in enumerate(manifest.layers):
            if self._index >= 2 or layer not in COPIED_LAYERS:
                with (directory / f"{file.digest}.bin").open("wb") as stream:
                    stream.truncate(file.size_bytes)
        settings = WorkerSettings(endpoint.name, arguments.directory, Address("", 0), ())
        backend: Any = BusyLayer(arguments.scale)
        self._runtime = WorkerRuntime(
            settings, Host(), endpoint, manifest, backend, self._tasks, self._report, self._locate
        )
        self._assign_holdings("none")

    def _report(self, message: Message) -> None:
        if isinstance(message, MicrobatchResult) and self._result_connection:
            self._result_connection.send(message)

    async def _locate(self, layer: int) -> WeightSources:
        return WeightSources(layer, [(name, self._addresses[name]) for name in NAMES[2:]], [])

    def _assign_holdings(self, phase: str) -> None:
        holdings = [Holding(layer) for layer in HELD_LAYERS[self._index]]
        if self._index == 3:
            holdings += [Holding(layer, has_cache=False) for layer in COPIED_LAYERS]
        if self._index == 1 and phase in ("urgent", "repair"):
            holdings += [Holding(layer, is_urgent=phase == "urgent") for layer in COPIED_LAYERS]
        has_disk = self._index >= 2 or (self._index == 1 and phase == "prefetch")
        self._runtime.set_limits(WorkerLimits(10**12, 10**11 if has_disk else 10**6))
        plan = Plan(
            pipeline_id=0,
            epoch=1,
            revocation_epoch=1,
            first_microbatch_id=0,
            leader="leader",
            leader_incarnation=1,
            stages=tuple(Stage(NAMES[i], 9 * i, 9 * i + 9) for i in range(3)),
            incarnations=dict.fromkeys(NAMES, 1),
            reason="",
        )
        link_rate = self._arguments.link_mb_s * 1e6 / self._arguments.scale
        self._runtime.node.handle_leader_message(
            Assignment(
                Stamp(self._endpoint.pool_id, 0, 1, "leader", 1),
                1,
                next(self._serials),
                (plan,),
                tuple(holdings),
                self._addresses,
                frozenset(),
                None,
                link_bytes_per_s=link_rate,
                member_incarnations=frozenset({1}),
            )
        )

    def _send_microbatch(self, microbatch_id: int) -> None:
        position, group = divmod(microbatch_id, MICROBATCH_COUNT)
        sequence_ids = range(group * ROW_COUNT, (group + 1) * ROW_COUNT)
        rows = [Row(key, position, 1, LAYER_COUNT, None, 0) for key in sequence_ids]
        stamp = Stamp(self._endpoint.pool_id, 0, 1, "leader", 1)
        self._sent_s[microbatch_id] = time.perf_counter()
        microbatch = Microbatch(stamp, microbatch_id, 0, rows, [0] * ROW_COUNT)
        self._runtime.node.handle_leader_message(microbatch)

    async def _receive_results(self, connection: Connection) -> None:
        for microbatch_id in range(MICROBATCH_COUNT):
            self._send_microbatch(microbatch_id)
        while True:
            result, _ = await connection.receive_expected(MicrobatchResult)
            self._cycles_s.append(time.perf_counter() - self._sent_s.pop(result.microbatch_id))
            self._send_microbatch(result.microbatch_id + MICROBATCH_COUNT)

    def _create_idle_sequences(self) -> None:
        cache = self._runtime.node.cache
        indexes = cache.get_indexes(IDLE_SEQUENCE_IDS)
        lengths = np.full(len(indexes), IDLE_SEQUENCE_LENGTH)
        cache.create_layout(indexes, np.zeros_like(lengths), lengths)
        for layer in cache.layers.keys() & COPIED_LAYERS:
            cache.layers[layer].lengths[indexes] = lengths

    def _read_counters(self) -> dict[str, float]:
        report = self._runtime.create_report(is_for_leader=False)
        values, entry_bytes = report.statistics, self._runtime.node.cache.entry_bytes
        copied_counts = [report.cached_token_counts.get(layer, 0) for layer in COPIED_LAYERS]
        to_real_mb = self._arguments.scale / 1e6
        weight_bytes = values["weight_bytes_received"] + values["weight_bytes_prefetched"]
        return {
            "loop_cores": time.thread_time(),
            "other_cores": time.process_time() - time.thread_time() - values["layer_cpu_s"],
            "layer_cores": values["layer_cpu_s"],
            "busy": values["busy_s"],
            "activations_out_mb_s": values["activation_bytes_sent"] * to_real_mb,
            "cache_out_mb_s": values["cache_bytes_sent"] * to_real_mb,
            "weights_in_mb_s": weight_bytes * to_real_mb,
            "cache_copy_mb_s": sum(copied_counts) * entry_bytes * to_real_mb * (self._index == 1),
        }

    async def _run_phases(self) -> None:
        start_s, duration_s = time.perf_counter(), self._arguments.phase_s
        await asyncio.sleep(self._arguments.warm_up_s - 3)
        if self._index in (1, 2):
            self._create_idle_sequences()
        if self._index == 2:
            await asyncio.sleep(2)  # a running job would block worker 1's allocation
            self._tasks.start_task(self._send_results())
        start_s += self._arguments.warm_up_s
        for phase in self._arguments.phases:
            await asyncio.sleep(start_s - time.perf_counter())
            self._assign_holdings(phase)
            await asyncio.sleep(SETTLE_DURATION_S)
            first, self._cycles_s = self._read_counters(), []
            await asyncio.sleep(duration_s)
            rates = {k: (v - first[k]) / duration_s for k, v in self._read_counters().items()}
            if len(self._cycles_s) > 1:
                rates["tokens_s"] = len(self._cycles_s) * ROW_COUNT / duration_s
                rates["cycle_ms"] = 1e3 * statistics.mean(self._cycles_s)
                rates["cycle_p99_ms"] = 1e3 * statistics.quantiles(self._cycles_s, n=100)[-1]
            probe_rate = self._runtime.create_report(is_for_leader=False).link_bytes_per_s
            rates["probe_mb_s"] = probe_rate * self._arguments.scale / 1e6
            print(phase, *(f"{k}={v:.3g}" for k, v in rates.items() if v), flush=True)
            start_s += SETTLE_DURATION_S + duration_s + 0.1
        await asyncio.sleep(1)

    async def _send_results(self) -> None:
        async with self._endpoint.connect(self._addresses[NAMES[0]], "control") as connection:
            self._result_connection = connection
            await asyncio.Event().wait()

    async def run(self) -> None:
        runtime = self._runtime
        server = WeightServer(self._endpoint.link, lambda k: runtime.loader.weights.get(k), None)
        server.files = runtime.files
        handlers = {
            "activations": partial(runtime.receive_activations, Route.DECODE),
            "cache": runtime.publisher.serve_follower,
            "weights": server.serve_weights,
            "control": self._receive_results,
        }
        async with self._endpoint.listen(self._addresses[self._endpoint.name], handlers):
            supervisor = asyncio.create_task(self._tasks.supervise_tasks())
            phases = asyncio.create_task(self._run_phases())
            done, _ = await asyncio.wait([supervisor, phases], return_when=asyncio.FIRST_COMPLETED)
            done.pop().result()


async def run_worker(arguments: argparse.Namespace) -> None:
    manifest, name = create_manifest(arguments.scale), NAMES[arguments.index]
    authority = await share_authority(arguments.hosts[0], arguments.index)
    identity = create_identity(name, "worker", "")
    endpoint = Endpoint(name, issue_credentials(arguments.directory, authority, identity))
    endpoint.incarnation = 1
    await BenchmarkWorker(arguments, endpoint, manifest).run()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", nargs=4, required=True)
    parser.add_argument("--index", type=int, required=True)
    parser.add_argument("--scale", type=int, default=1, help="divides all sizes and rates")
    parser.add_argument("--link-mb-s", type=float, default=120.0, help="as the leader reports it")
    parser.add_argument("--phases", nargs="+", default=["none", "urgent", "repair", "prefetch"])
    parser.add_argument("--phase-s", type=float, default=15.0)
    parser.add_argument("--warm-up-s", type=float, default=20.0)
    parser.add_argument("--set", nargs="*", default=[], metavar="MODULE.CONSTANT=JSON")
    arguments = parser.parse_args()
    weight_disk.PREFETCH_DELAY_S = 0.0
    for setting in arguments.set:
        path, _, value = setting.partition("=")
        module_name, _, name = f"layerpool.{path}".rpartition(".")
        setattr(importlib.import_module(module_name), name, msgspec.json.decode(value))
    with tempfile.TemporaryDirectory() as directory:
        arguments.directory = Path(directory)
        run_event_loop(run_worker(arguments))


if __name__ == "__main__":
    main()
