"""Replaces the clocks, threads, disks and entropy that the production code uses."""

import contextlib
import dataclasses
import sys
from unittest import mock

from layerpool.environment import ENVIRONMENT, Environment
from layerpool.protocol.measurements import LayerCost, ProbeResult
from layerpool.worker.host import Host
from layerpool.worker.jobs import run_job
from layerpool.worker.speed_probe import PROBE_DURATION_S
from layerpool.worker.weight_files import WeightFiles
from tests.simulation.loop import Simulator
from tests.simulation.model import Backend, Layer

SEQUENCE_TABLE_SIZE = 256  # smaller tables than in production make each heartbeat cheaper


def get_local_time_s(clock_id=None):
    simulator = Simulator.current
    return simulator.now_s + simulator.process.clock_offset_s


class Executor:
    """Computes wrong values for every job that ends after the store has revoked its epoch."""

    def __init__(self, backend, manifest, on_job_finished, on_error):
        self.cpu_fraction = 1.0
        self.probe_result = None
        self._process = Simulator.current.process
        self._machine = self._process.machine
        self._on_job_finished = on_job_finished
        self._is_probing = False
        self._pending_jobs = []

    def start_job(self, job):
        machine, rows = self._machine, job.microbatch.rows
        token_count = sum(row.token_count for row in rows)
        layer_s = machine.pool.layer_cost.predict_duration_s(token_count, 0) / machine.speed
        layer_s *= machine.random.uniform(0.97, 1.03)
        plan = machine.node.plans[-1]
        self._pending_jobs.append((job, plan, layer_s))
        if len(self._pending_jobs) == 1:
            self._run_next_job()

    def _run_next_job(self):
        job, plan, layer_s = self._pending_jobs[0]
        self._process.call_later(layer_s * len(job.layers), self._finish_job, job, plan, layer_s)

    def start_probe(self):
        if not self._is_probing:
            self._is_probing = True
            self._process.call_later(PROBE_DURATION_S, self._finish_probe)

    def stop_thread(self):
        pass

    def _finish_job(self, job, plan, layer_s):
        if not self._process.is_alive:
            return
        checker = self._machine.pool.checker
        # A cancellation may come too late to stop the compute thread.
        computed = dataclasses.replace(job, is_cancelled=False)
        if checker.is_revoked(plan):
            computed.layers = [(Layer(b"stale"), cache) for _, cache in job.layers]
        run_job(computed, get_local_time_s)
        job.activations, job.token_ids = computed.activations, computed.token_ids
        job.layer_durations_s = [layer_s] * len(job.layers)
        checker.record_job(self._machine, plan, job)
        self._pending_jobs.pop(0)
        if self._pending_jobs:
            self._run_next_job()
        self._on_job_finished(job)

    def _finish_probe(self):
        machine, self._is_probing = self._machine, False
        cost, speed = machine.pool.layer_cost, machine.base_speed
        self.probe_result = ProbeResult(
            self.probe_result.probe_index + 1 if self.probe_result else 1,
            LayerCost(cost.batch_s / speed, cost.token_s / speed, 0.0),
            machine.speed / speed,
        )


@dataclasses.dataclass
class MemoryPath:
    """The part of `pathlib.Path` that a worker uses, on a dictionary of files."""

    files: dict
    name: str = ""

    def __truediv__(self, name):
        return MemoryPath(self.files, name)


class MemoryWeightFiles(WeightFiles):
    def __init__(self, host, directory, manifest):
        self._host = host
        self._disk, self._files = directory.files, manifest.layers
        self.scan_directory()

    def scan_directory(self):
        self.layers = frozenset(i for i in range(len(self._files)) if i in self._disk)

    def read_layer(self, layer, weights):
        weights.data[:] = self._disk.get(layer, bytes(len(weights)))
        if not (is_valid := self.is_valid(layer, weights)):
            self._delete_layer(layer)
        return is_valid

    def write_layer(self, layer, weights, limit_bytes, held_layers):
        self._disk[layer] = weights.tobytes()
        self.scan_directory()

    def _delete_layer(self, layer):
        self._disk.pop(layer, None)
        self.scan_directory()


class ThreadPool:
    def __init__(self, *arguments, **options):
        pass

    def submit(self, function, *arguments):
        Simulator.current.process.call_later(0.05, function, *arguments)


class SimulatedHost(Host):
    def create_backend(self, manifest, thread_count):
        return Backend()

    def write_state(self, path, state):
        pass

    def get_total_memory_bytes(self):
        return 2**22

    def get_resident_bytes(self):
        return 0


class SimulatedEnvironment(Environment):
    get_time_s = get_boot_time_s = get_unix_time_s = get_process_time_s = get_local_time_s
    create_thread_pool = ThreadPool

    def get_random(self):
        return ProcessRandom()


@contextlib.contextmanager
def patch_environment(seed):
    replacements = {
        "Executor": Executor,
        "WeightFiles": MemoryWeightFiles,
        "Host": SimulatedHost,
        "MAX_SEQUENCE_COUNT": SEQUENCE_TABLE_SIZE,
    }
    packages = ("coordinator", "leader", "gateway", "transport", "worker")
    prefixes = tuple(f"layerpool.{package}." for package in packages)
    with contextlib.ExitStack() as stack:
        environment = SimulatedEnvironment()
        stack.callback(ENVIRONMENT.reset, ENVIRONMENT.set(environment))
        for module_name, module in list(sys.modules.items()):
            if module_name.startswith(prefixes):
                for name in replacements.keys() & vars(module).keys():
                    stack.enter_context(mock.patch.object(module, name, replacements[name]))
        yield


class ProcessRandom:
    """Stands in for the module `random`, with one generator for each machine."""

    def __getattr__(self, name):
        return getattr(Simulator.current.process.machine.random, name)
