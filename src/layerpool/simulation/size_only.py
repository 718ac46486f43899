"""A scenario's model, whose weights, cache and activations have a size and no content."""

from __future__ import annotations

import functools
import math
import mmap
import random
import zlib
from pathlib import Path
from typing import Any, cast

import numpy as np

from layerpool.models.checksums import BlobChecksums, RowChecksums, RowRange
from layerpool.models.interface import (
    YIELD_INTERVAL_S,
    BatchLayout,
    ByteArray,
    IndexArray,
    LayerFile,
    ModelManifest,
    SamplingParameters,
    Tokenizer,
    YieldCallback,
)
from layerpool.models.synthetic.cost import NOISE_INTERVAL_S, SpeedProfile
from layerpool.simulation.disk import Disk
from layerpool.simulation.machines import SimulatedHost, WorkerMachine
from layerpool.testbed.scenario import ModelTable
from layerpool.transport.frames import Buffer
from layerpool.worker.host import DigestVerifier
from layerpool.worker.pages import CacheMemory

ADDRESS_SPACE_BYTES = 2**38
VOCABULARY_SIZE = 1000
KNOWN_ANSWER = "size-only"


@functools.cache
def _map_zeros() -> ByteArray:
    """Return an array of `ADDRESS_SPACE_BYTES` zeros.

    A private, read-only mapping takes address space, but no memory.
    """
    memory = mmap.mmap(-1, ADDRESS_SPACE_BYTES, mmap.MAP_PRIVATE, mmap.PROT_READ)
    return np.frombuffer(memory, np.uint8)


def get_zero_rows(row_count: int, row_bytes: int) -> ByteArray:
    return _map_zeros()[: row_count * row_bytes].reshape(row_count, row_bytes)


class SizeOnlyArray(np.ndarray[Any, Any]):
    """Reads and writes of any size copy nothing."""

    def take(self, indices: Any, *arguments: Any, **options: Any) -> Any:
        return get_zero_rows(len(indices), self.shape[1])

    def __getitem__(self, key: Any) -> Any:
        return self.take(key) if isinstance(key, np.ndarray) else super().__getitem__(key)

    def __setitem__(self, key: Any, value: Any) -> None:
        pass

    def __array_function__(self, function: Any, *arguments: Any) -> Any:
        return None if function is np.copyto else super().__array_function__(function, *arguments)


class SizeOnlyMemory(CacheMemory):
    def get_array(self) -> ByteArray:
        return _map_zeros().view(SizeOnlyArray)


class SizeOnlyVerifier(DigestVerifier):
    def __init__(self, disk: Disk) -> None:
        self._disk = disk

    def add_chunk(self, chunk: Buffer) -> None:
        self._disk.spend_cpu(len(chunk))

    def is_valid(self) -> bool:
        return True


class _TextlessTokenizer:
    """What the gateway uses for a prompt of token ids whose output is never decoded."""

    def __init__(self) -> None:
        self.end_token_ids: tuple[int, ...] = ()
        self.stop_strings: list[str] = []
        self.special_token_ids: dict[str, int] = {}


class SizeOnlyModel:
    """Implements `Model`."""

    def __init__(self, table: ModelTable, scale: int, has_weights: bool) -> None:
        self.table = table
        self.has_weights = has_weights
        self.tokenizer_digest = "size-only"
        layer_bytes = max(table.layer_weight_bytes // scale, 1)
        self.manifest = ModelManifest(
            name="size-only",
            backend="size-only",
            digest="size-only",
            layers=tuple(
                LayerFile(layer_bytes, f"{index:064x}") for index in range(table.layer_count)
            ),
            activation_bytes=max(table.activation_bytes // scale, 1),
            cache_bytes_per_token=max(table.cache_bytes_per_token // scale, 1),
            max_context_tokens=table.max_context_tokens,
            vocabulary_size=VOCABULARY_SIZE,
            end_token_ids=(),
            known_answer=KNOWN_ANSWER,
            config={},
        )

    @property
    def tokenizer(self) -> Tokenizer:
        return cast("Tokenizer", _TextlessTokenizer())

    def list_missing_layers(self) -> list[int]:
        return list(range(self.manifest.layer_count))

    def read_weights(self, layer_index: int, offset: int, size_bytes: int) -> Any:
        return _map_zeros()[:size_bytes].data


class Processor:
    """The true speed of a machine, and the time that its computation has taken."""

    def __init__(self, name: str, speed: float, speed_noise: float, seed: int) -> None:
        self.busy_s = 0.0  # elapsed time, including stalls
        self.kernel_cpu_s = 0.0
        self.cost_scale = 1.0
        self.generator = random.Random(f"{seed} {name} steal")
        self._profile = SpeedProfile(speed, speed_noise, zlib.crc32(f"{seed}/{name}".encode()))
        self._time_factor = 1.0
        self._next_draw_s = -math.inf

    def get_time_factor(self, now_s: float) -> float:
        if now_s >= self._next_draw_s:
            self._next_draw_s = (now_s // NOISE_INTERVAL_S + 1) * NOISE_INTERVAL_S
            self._time_factor = self._profile.compute_time_factor(now_s)
        return self._time_factor * self.cost_scale


class SizeOnlyHost(SimulatedHost):
    """Also implements `Backend`."""

    def __init__(self, machine: WorkerMachine, model: SizeOnlyModel, processor: Processor) -> None:
        super().__init__(machine)
        self.model = model
        self._processor = processor
        self._process = machine.process
        self._hardware = machine.world.hardware
        self._first_kernel_cpu_s = processor.kernel_cpu_s
        self._loop_cpu_s = 0.0  # of the process, when the last layer started
        self._start_s = 0.0  # of the last layer

    def create_backend(self, manifest: ModelManifest, thread_count: int) -> SizeOnlyHost:
        return self

    def open_model(self, directory: Path) -> SizeOnlyModel:
        return self.model

    def create_verifier(self, digest: str) -> DigestVerifier:
        return SizeOnlyVerifier(self.machine.disk)

    def map_array(self, size_bytes: int) -> ByteArray:
        return _map_zeros()[:size_bytes].view(SizeOnlyArray)

    def create_cache_memory(self, size_bytes: int, max_bytes: int) -> CacheMemory:
        return SizeOnlyMemory()

    def get_total_memory_bytes(self) -> int:
        return ADDRESS_SPACE_BYTES

    def get_layer_bytes(self, layer: int) -> int:
        return self.model.manifest.layers[layer].size_bytes

    def list_row_ranges(self, layer_index: int) -> list[RowRange]:
        return []

    def load_layer(
        self, layer_index: int, weights: ByteArray, checksums: BlobChecksums
    ) -> SizeOnlyLayer:
        return SizeOnlyLayer(self, self.model.table.layer_cost_factors.get(str(layer_index), 1.0))

    def create_probe_layer(self) -> SizeOnlyLayer:
        return SizeOnlyLayer(self, 1.0)

    def compute_known_answer(self) -> str:
        return KNOWN_ANSWER

    def set_thread_count(self, thread_count: int) -> None:
        """Do nothing, since the cost model describes one thread."""

    def get_statistics(self) -> dict[str, float]:
        cpu_s = self._processor.kernel_cpu_s - self._first_kernel_cpu_s
        return {"kernel_cpu_s": cpu_s, "cost_model_cpu_s": cpu_s}

    def spend_cost(self, cost_s: float, yield_thread: YieldCallback | None) -> None:
        """Block the compute thread for `cost_s` at speed 1, and for the time that it loses."""
        cpu_s = cost_s * self._processor.get_time_factor(self._process.clock.now_s)
        while yield_thread:
            yield_thread()
            if cpu_s <= YIELD_INTERVAL_S:
                break
            self._spend_cpu(YIELD_INTERVAL_S)
            cpu_s -= YIELD_INTERVAL_S
        self._spend_cpu(cpu_s)

    def _spend_cpu(self, cpu_s: float) -> None:
        process, processor, hardware = self._process, self._processor, self._hardware
        thread, start_s = process.thread, process.clock.now_s
        assert thread is not None
        processor.kernel_cpu_s += cpu_s
        # The event loop's load since the last layer stands for its load during this one.
        elapsed_s = max(start_s - self._start_s, cpu_s, 1e-9)
        loop_load = min((process.loop_cpu_s - self._loop_cpu_s) / elapsed_s, 1.0)
        self._loop_cpu_s, self._start_s = process.loop_cpu_s, start_s
        wait_s = cpu_s * loop_load * hardware.interference_ratio
        if processor.generator.random() < cpu_s * hardware.steal_ratio / hardware.steal_duration_s:
            wait_s += processor.generator.expovariate(1 / hardware.steal_duration_s)
        thread.spend_cpu(cpu_s, wait_s)
        processor.busy_s += process.clock.now_s - start_s


class SizeOnlyLayer:
    """Implements `Layer`. Each token is its index."""

    def __init__(self, host: SizeOnlyHost, cost_factor: float) -> None:
        table = host.model.table
        self._host = host
        self._batch_s = table.batch_cost_ms / 1e3 * cost_factor
        self._token_s = table.token_cost_ms / 1e3 * cost_factor
        self._context_s = table.context_cost_ms / 1e6 * cost_factor

    def embed(self, token_ids: IndexArray) -> ByteArray:
        return get_zero_rows(len(token_ids), self._host.model.manifest.activation_bytes)

    def forward(
        self,
        activations: ByteArray,
        layout: BatchLayout,
        cache: ByteArray,
        yield_thread: YieldCallback | None = None,
        checksums: RowChecksums | None = None,
    ) -> ByteArray:
        context_s = self._context_s * layout.attended_token_count
        cost_s = self._batch_s + self._token_s * len(activations) + context_s
        self._host.spend_cost(cost_s, yield_thread)
        return activations

    def sample(
        self, activations: ByteArray, parameters: list[SamplingParameters], token_indexes: list[int]
    ) -> list[int]:
        return [index % VOCABULARY_SIZE for index in token_indexes]
