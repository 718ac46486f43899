"""A pool of real processes on this machine, with a method for each fault."""

from __future__ import annotations

import contextlib
import os
import shutil
import subprocess
import sys
import threading
import time
import zlib
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Literal, Self

from filelock import FileLock, Timeout

from layerpool.coordinator.state import ACCESS_FILE_NAME
from layerpool.desktop.overrides import update_overrides
from layerpool.desktop.state_files import read_state, write_state
from layerpool.errors import LayerpoolError
from layerpool.models.directory import ModelDirectory, open_model
from layerpool.models.synthetic.cost import PROFILE_VARIABLE, SpeedProfile
from layerpool.security.credentials import CREDENTIALS_FILE_NAME
from layerpool.testbed.admin import AdminClient, AdminError, Cluster, CoordinatorEntry, WorkerEntry
from layerpool.testbed.faults.throttle import select_throttle_method
from layerpool.testbed.hosts.cleanup import CleanupProcess
from layerpool.testbed.hosts.host_commands import HostCommands
from layerpool.testbed.hosts.interface import Pool
from layerpool.testbed.hosts.launcher_state import (
    STATE_FILE_NAME,
    Access,
    LauncherState,
    create_network,
)
from layerpool.testbed.hosts.model_cache import copy_without_layers, link_or_copy
from layerpool.testbed.hosts.network import Network
from layerpool.testbed.hosts.spec import PoolSpec
from layerpool.testbed.hosts.supervisor import HostSupervisor
from layerpool.testbed.scenario import ORIGIN
from layerpool.worker.disk_profile import DISK_PROFILE_VARIABLE, DiskProfile

START_TIMEOUT_S = 180.0
STOP_TIMEOUT_S = 3.0
POLL_INTERVAL_S = 0.1
LOG_TAIL_CHARACTERS = 1500
DISK_PROFILE_FILE_NAME = "disk-profile.json"
COORDINATOR_MODEL_DIRECTORY_NAME = "coordinator-model"
LOCK_FILE_NAME = "launcher.lock"


class LocalPool(Pool):
    """Use it as a context manager, or call `start` and `stop`.

    With `network`, `local_hosts` and `access`, it is the part of a pool that runs on this machine.
    """

    def __init__(
        self,
        spec: PoolSpec,
        state_directory: Path,
        *,
        log_directory: Path | None = None,
        is_temporary: bool = False,
        network: Network | None = None,
        local_hosts: Collection[str] | None = None,
        access: Access | None = None,
    ) -> None:
        self.spec = spec
        self.state_directory = state_directory.absolute()
        self.log_directory = log_directory or self.state_directory / "logs"
        self.model: ModelDirectory = open_model(spec.model_path.absolute(), derive_weights=True)
        self.throttle_method = select_throttle_method(spec.options.throttle_method)
        self.local_hosts = [
            host for host in spec.host_names if local_hosts is None or host in local_hosts
        ]
        self.network = network or Network({})
        self._is_temporary = is_temporary
        self._external_access = access
        self._workers = {worker.name: worker for worker in spec.workers}
        self._lock = threading.Lock()
        self._rolled_back_hosts: set[str] = set()
        self._resources = contextlib.ExitStack()

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    # Life cycle

    def start(self) -> None:
        """Start every online host. The pool serves once `wait_until_ready` returns."""
        try:
            self._prepare_directory()
            self._open_network()
            self._commands = HostCommands(self.spec, self.network)
            self._supervisor = HostSupervisor(self.throttle_method, self._cleanup)
            # A terminated worker would first try to hand its layers over; its disk is crash-safe.
            self._resources.callback(
                self._supervisor.stop_processes,
                self.spec.coordinator_names,
                0 if self._is_temporary else STOP_TIMEOUT_S,
            )
            self.set_cost_scale(1.0)
            self.set_prefetch_enabled(True)
            is_restart = bool(self._state.joined_coordinators)
            self._start_coordinators()
            if is_restart and not self._has_enrolled_worker():
                self.confirm_store()
            self.admin = AdminClient(self.urls, self.admin_key)
            for host in self.local_hosts:
                if host == ORIGIN or (host in self._workers and self._workers[host].is_online):
                    self.start_host(host)
        except BaseException:
            self.stop()
            raise

    def stop(self) -> None:
        """Stop all processes and remove namespaces and cgroups. Idempotent."""
        with self._lock:
            self._resources.close()

    def _check_replaced_files(self) -> None:
        """Raise `LayerpoolError` if the start would delete a file that no launcher has written."""
        copy_path = self.state_directory / COORDINATOR_MODEL_DIRECTORY_NAME
        is_new = not any(
            os.path.exists(self.state_directory / name)
            for name in (STATE_FILE_NAME, LOCK_FILE_NAME)
        )
        if self.model.path.resolve().is_relative_to(copy_path.resolve()) or (
            is_new and os.path.exists(copy_path)
        ):
            raise LayerpoolError(f"{copy_path} would be replaced; use another --state-directory")
        if is_new and not self._external_access and os.path.exists(self.cluster_path):
            raise LayerpoolError(
                f"{self.cluster_path} would be replaced; use another --state-directory"
            )

    def _prepare_directory(self) -> None:
        self._check_replaced_files()
        lock = FileLock(self.state_directory / LOCK_FILE_NAME, thread_local=False)
        try:
            self.state_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            self.log_directory.mkdir(parents=True, exist_ok=True)
            self._resources.enter_context(lock.acquire(timeout=0))
        except Timeout as error:
            raise LayerpoolError(f"another pool runs in {self.state_directory}") from error
        except OSError as error:
            raise LayerpoolError(f"cannot create {error.filename}: {error.strerror}") from error
        self.cluster_path.unlink(missing_ok=True)
        self._cleanup = CleanupProcess()
        self._resources.callback(self._cleanup.close)
        if self._is_temporary:
            self._cleanup.register_resource("directory", str(self.state_directory))
        self._state = read_state(self.state_directory / STATE_FILE_NAME, LauncherState)
        self._state.access = self._external_access or self._state.access
        self._save_state()  # for `_check_replaced_files`
        copy_without_layers(
            self.model.path, self.state_directory / COORDINATOR_MODEL_DIRECTORY_NAME
        )

    def _save_state(self) -> None:
        write_state(self.state_directory / STATE_FILE_NAME, self._state)

    def _open_network(self) -> None:
        if not self.network.endpoints:
            self.network = create_network(self.spec, self._state, self._cleanup)
        self._resources.callback(self.network.close)
        self._state.network_kind = self.network.kind
        self._state.endpoints |= self.network.endpoints
        self._save_state()

    def _start_coordinators(self) -> None:
        """Start this machine's coordinators.

        Members that joined earlier start together, for a quorum. New ones join one by one.
        """
        hosts = [host for host in self.spec.coordinator_names if host in self.local_hosts]
        for host in sorted(hosts, key=lambda name: name not in self._state.joined_coordinators):
            self.start_host(host)
            if host not in self._state.joined_coordinators:
                path = self.get_data_directory(host) / ACCESS_FILE_NAME
                self.wait_until(path.exists, f"{host} to listen")
                self._state.access = self._state.access or read_state(path, Access)
                self._state.joined_coordinators.add(host)
                self._save_state()

    def _has_enrolled_worker(self) -> bool:
        hosts = [host for host, worker in self._workers.items() if worker.is_online]
        return any(
            (self.get_data_directory(host) / CREDENTIALS_FILE_NAME).exists() for host in hosts
        )

    def confirm_store(self, *options: str) -> None:
        """Run `layerpool confirm` as the operator of a pool with one coordinator."""
        host, *peers = self.spec.coordinator_names
        if peers:
            return
        command = [*self.network.get_command_prefix(host), sys.executable, "-m", "layerpool"]
        command += ["confirm", *options, "--data-directory", str(self.get_data_directory(host))]
        self.wait_until(
            lambda: subprocess.run(command, capture_output=True).returncode == 0,
            f"{host} to accept `layerpool confirm`",
        )

    def start_host(self, host: str) -> None:
        if host in self.spec.coordinator_names:
            arguments = self._get_coordinator_arguments(host)
        else:
            arguments = self._get_worker_arguments(host)
        command = self._commands.build_command(host, self.get_data_directory(host), arguments)
        self._supervisor.start_process(
            host, command, self.get_log_path(host), self._get_environment(host)
        )
        if host in self._rolled_back_hosts.intersection(self.spec.coordinator_names):
            self._rolled_back_hosts.remove(host)
            self.confirm_store("--replace")

    def _get_coordinator_arguments(self, host: str) -> list[str]:
        """Return the arguments of the coordinator `host`.

        The first coordinator needs a join token only after it has lost its disk.
        """
        access = self._state.access
        has_pool = (self.get_data_directory(host) / ACCESS_FILE_NAME).exists()
        needs_token = host != self.spec.coordinator_names[0] or not has_pool
        token = access.coordinator_token if access and needs_token else None
        model_path = self.state_directory / COORDINATOR_MODEL_DIRECTORY_NAME
        return self._commands.list_coordinator_arguments(host, model_path, token)

    def _get_worker_arguments(self, host: str) -> list[str]:
        token = self._get_access().worker_token
        return self._commands.list_worker_arguments(host, self.model.path, token)

    def _get_environment(self, host: str) -> dict[str, str]:
        environment = {**os.environ, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
        environment.pop("LAYERPOOL_LOG_FILE", None)
        if host in self._workers:
            environment[PROFILE_VARIABLE] = str(self._get_profile_path(host))
            environment[DISK_PROFILE_VARIABLE] = str(self.state_directory / DISK_PROFILE_FILE_NAME)
            environment |= self._workers[host].environment
        return environment

    # Observation

    @property
    def urls(self) -> list[str]:
        return [self.network.endpoints[host].url for host in self.spec.coordinator_names]

    @property
    def api_key(self) -> str:
        return self._get_access().api_key or ""

    @property
    def admin_key(self) -> str:
        return self._get_access().admin_key or ""

    @property
    def cluster_path(self) -> Path:
        return self.state_directory / "cluster.json"

    def _get_access(self) -> Access:
        assert self._state.access is not None
        return self._state.access

    def get_data_directory(self, host: str) -> Path:
        return self.state_directory / "hosts" / host

    def get_log_path(self, host: str) -> Path:
        return self.log_directory / f"{host}.log"

    def _get_profile_path(self, host: str) -> Path:
        return self.state_directory / "profiles" / f"{host}.json"

    def is_running(self, host: str) -> bool:
        return self._supervisor.is_running(host)

    def get_pid(self, host: str) -> int | None:
        return self._supervisor.get_pid(host)

    @property
    def has_link_control(self) -> bool:
        return self.network.has_link_control

    def read_link_bytes(self) -> dict[str, tuple[int, int]]:
        return self.network.read_link_bytes()

    def read_uplink_bytes(self) -> dict[str, tuple[int, int]]:
        return self.network.read_uplink_bytes()

    def get_cluster(self) -> Cluster:
        return Cluster(
            model=self.model.manifest.name,
            model_path=str(self.model.path),
            api_key=self.api_key,
            admin_key=self.admin_key,
            coordinators={
                host: CoordinatorEntry(pid=self.get_pid(host), url=url)
                for host, url in zip(self.spec.coordinator_names, self.urls, strict=True)
            },
            workers={
                host: WorkerEntry(pid=pid, data_directory=str(self.get_data_directory(host)))
                for host in self._workers
                if (pid := self.get_pid(host))
            },
            worker_token=self._get_access().worker_token,
            coordinator_token=self._get_access().coordinator_token,
        )

    def write_cluster(self) -> None:
        write_state(self.cluster_path, self.get_cluster())

    def collect_exits(self) -> dict[str, int]:
        """Return the exit code of each host that ended since the last call, except by `kill`."""
        return self._supervisor.collect_exits()

    def check_processes(self) -> None:
        """Raise `LayerpoolError` if a host has exited unexpectedly."""
        for host, exit_code in self.collect_exits().items():
            path = self.get_log_path(host)
            tail = path.read_text(errors="replace")[-LOG_TAIL_CHARACTERS:]
            raise LayerpoolError(f"{host} exited with code {exit_code}; {path} ends with:\n{tail}")

    def wait_until(
        self, condition: Callable[[], object], description: str, timeout_s: float = START_TIMEOUT_S
    ) -> None:
        """Poll `condition`, which may raise `AdminError`. Fails early if a host exits."""
        deadline_s = time.monotonic() + timeout_s
        while True:
            with contextlib.suppress(AdminError):
                if condition():
                    return
            self.check_processes()
            if time.monotonic() > deadline_s:
                raise LayerpoolError(
                    f"timeout after {timeout_s:g} s waiting for {description}; "
                    f"see the logs in {self.log_directory}"
                )
            time.sleep(POLL_INTERVAL_S)

    def wait_until_ready(self, timeout_s: float = START_TIMEOUT_S) -> None:
        self.wait_until(self.admin.is_ready, "the pool to become ready", timeout_s)

    # Conditions and faults

    def set_cost_scale(self, cost_scale: float) -> None:
        for host in self._workers.keys() & self.local_hosts:
            noise_seed = zlib.crc32(f"{self.spec.seed}/{host}".encode())
            speed = self._workers[host].speed
            profile = SpeedProfile(speed, self.spec.speed_noise, noise_seed, cost_scale)
            write_state(self._get_profile_path(host), profile)

    def set_prefetch_enabled(self, is_enabled: bool) -> None:
        profile = DiskProfile(self.spec.disk_bytes_per_s, is_enabled)
        write_state(self.state_directory / DISK_PROFILE_FILE_NAME, profile)

    def set_links_limited(self, is_limited: bool) -> None:
        if self.network.has_link_control:
            self.network.set_link_rates(
                {
                    host: self.spec.get_link_rate(host) if is_limited else None
                    for host in self.spec.host_names
                }
            )
            uplink_rates = self.spec.uplink_bytes_per_s
            self.network.set_uplink_rates(
                uplink_rates if is_limited else dict.fromkeys(uplink_rates)
            )

    def limit_link(self, host: str, bytes_per_s: float | None) -> None:
        self.network.set_link_rates({host: bytes_per_s or self.spec.get_link_rate(host)})

    def set_blocked_pairs(self, pairs: set[tuple[str, str]]) -> None:
        with self._lock:
            self.network.set_blocked_pairs(pairs)

    def throttle_host(self, host: str, factor: float) -> None:
        self._supervisor.set_throttle(host, factor)

    def pause_host(self, host: str) -> None:
        self._supervisor.pause_process(host)

    def resume_host(self, host: str) -> None:
        self._supervisor.resume_process(host)

    def kill_host(self, host: str, disk: Literal["keep", "empty", "old"] = "keep") -> None:
        self._supervisor.kill_process(host)
        if disk != "keep":
            shutil.rmtree(self.get_data_directory(host), ignore_errors=True)
        if disk == "old":
            self._rolled_back_hosts.add(host)
            _copy_disk(self.state_directory / "snapshots" / host, self.get_data_directory(host))

    def snapshot_disk(self, host: str) -> None:
        snapshot = self.state_directory / "snapshots" / host
        shutil.rmtree(snapshot, ignore_errors=True)
        self.get_data_directory(host).mkdir(mode=0o700, parents=True, exist_ok=True)
        _copy_disk(self.get_data_directory(host), snapshot)

    def limit_memory(self, host: str, memory_bytes: int | None) -> None:
        memory_bytes = None if memory_bytes is None else int(memory_bytes)
        update_overrides(self.get_data_directory(host), memory_bytes=memory_bytes)

    def reclaim_host(self, host: str, is_reclaimed: bool = True) -> None:
        update_overrides(self.get_data_directory(host), is_paused=is_reclaimed)


def _copy_disk(source: Path, destination: Path) -> None:
    shutil.copytree(source, destination, copy_function=link_or_copy)
