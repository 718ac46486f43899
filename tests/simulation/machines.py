"""The machines of the seeded fault tests: exact layers, and the gateway without HTTP."""

import dataclasses

import numpy as np

from layerpool.models.checksums import CorruptCacheError, RowRange, compute_short_checksums
from layerpool.models.interface import BatchLayout
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES, WorkerLimits
from layerpool.simulation import machines
from layerpool.simulation.disk import Disk
from tests.simulation.model import KNOWN_ANSWER, LAYER_BYTES, Layer

LINK_BYTES_PER_S = 2e6
DISK_BYTES_PER_S = 1e6


def compute_row_checksums(rows):
    """A test sets this as `ExactHost.row_checksum_function`."""
    return compute_short_checksums(rows).astype(np.uint32)


def check_entries(layout, cache, checksums):
    checksums[layout.token_slots] = compute_row_checksums(cache[layout.token_slots])
    ends = layout.start_positions + layout.token_counts
    slots = BatchLayout(0 * ends, ends, layout.block_tables).token_slots
    if (compute_row_checksums(cache[slots]) != checksums[slots]).any():
        raise CorruptCacheError


class TimedLayer(Layer):
    """Computes wrong values if it ends after the store has revoked its epoch."""

    def __init__(self, machine, index, rows):
        super().__init__(rows.data if rows else b"")
        self._rows = rows
        self._machine, self._index, self._true_checksum = machine, index, self.checksum

    def forward(self, activations, layout, cache, yield_thread=None, checksums=None):
        machine, pool = self._machine, self._machine.pool
        job = next((job for job in machine.node.jobs if job.layout is layout), None)
        plan = job and machine.node.plans[-1]
        cpu_s = pool.layer_cost.predict_duration_s(len(activations), 0) / machine.base_speed
        cpu_s *= machine.generator.uniform(0.97, 1.03)
        if yield_thread:
            cpu_s /= 2
            self._spend_cpu(cpu_s)
            self._count_preemption(yield_thread)
        self._spend_cpu(cpu_s)
        if self._index is None:  # the speed probe
            return activations
        self._rows.check_rows()
        self.checksum = self._true_checksum + pool.checker.is_stale(plan, job.microbatch)
        pool.checker.record_layer(machine, plan, job, self._index)
        outputs = super().forward(activations, layout, cache)
        if checksums is not None:
            check_entries(layout, cache, checksums)
        if yield_thread:  # preempting jobs now see the entries that a replay has not restored
            self._count_preemption(yield_thread)
        return outputs

    def _spend_cpu(self, cpu_s):
        machine = self._machine
        machine.pool.world.thread.spend_cpu(cpu_s, cpu_s * (machine.base_speed / machine.speed - 1))

    def _count_preemption(self, yield_thread):
        pool = self._machine.pool
        start_cpu_s = pool.world.thread.cpu_s
        yield_thread()
        pool.counts["preempted_layer"] += pool.world.thread.cpu_s > start_cpu_s


class ExactHost(machines.SimulatedHost):
    """Also implements `Backend`."""

    def create_backend(self, manifest, thread_count):
        return self

    def get_total_memory_bytes(self):
        return 2**22

    def get_layer_bytes(self, layer):
        return LAYER_BYTES

    def list_row_ranges(self, layer_index):
        return [RowRange(0, 1, LAYER_BYTES)]

    def load_layer(self, layer_index, weights, checksums):
        return TimedLayer(self.machine, layer_index, *checksums.split_blob(weights))

    def create_probe_layer(self):
        return TimedLayer(self.machine, None, None)

    def compute_known_answer(self):
        return KNOWN_ANSWER

    def get_statistics(self):
        return {}


class WorkerMachine(machines.WorkerMachine):
    def __init__(self, pool, name, speed, memory_bytes):
        super().__init__(
            pool.world,
            machines.create_worker_settings(name, pool.coordinators),
            LINK_BYTES_PER_S,
            WorkerLimits(RUNTIME_ALLOWANCE_BYTES + memory_bytes, 10**9),
            Disk(pool.world, DISK_BYTES_PER_S),
            ExactHost,
        )
        self.pool = pool
        self.speed = self.base_speed = speed
        self.memory_bytes = self.base_memory_bytes = self.max_memory_bytes = memory_bytes
        self.is_paused = self.is_always_paused = False

    @property
    def incarnation(self):
        return self.service._endpoint.incarnation

    def apply_limits(self):
        self.max_memory_bytes = max(self.max_memory_bytes, self.memory_bytes)
        self.set_limits(
            dataclasses.replace(
                self.limits,
                memory_bytes=RUNTIME_ALLOWANCE_BYTES + self.memory_bytes,
                is_paused=self.is_paused or self.is_always_paused,
            )
        )


class CoordinatorMachine(machines.CoordinatorMachine):
    def __init__(self, pool, name):
        super().__init__(pool.world, name, LINK_BYTES_PER_S, pool.settings, pool.model)

    @property
    def leaders(self):
        return list(self.service._leaders.values()) if self.service else []

    @property
    def ledger(self):
        """The `RequestLedger` that this coordinator runs, or None."""
        ledger_service = self.service and self.service._ledger_host.service
        return ledger_service.ledger if ledger_service else None
