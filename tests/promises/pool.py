"""A `LocalPool` whose disks can fill up, and whose workers can be duplicated or made wrong."""

import asyncio
import contextlib
import os
import shutil
import subprocess
import sys
from pathlib import Path

from layerpool.store.sqlite import SqliteStore
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.testbed.hosts.processes import ProcessGroup
from layerpool.testbed.scenario import ORIGIN

DUPLICATE_PORT = 9000


def add_site_directory(environment, name):
    """Make a process import `sitecustomize.py` from the subdirectory `name`."""
    paths = [str(Path(__file__).parent / name), environment.get("PYTHONPATH")]
    environment["PYTHONPATH"] = os.pathsep.join(filter(None, paths))


class FaultyPool(LocalPool):
    """With `disk_bytes`, which needs root, each host's disk is a tmpfs of that size."""

    def __init__(self, spec, state_directory, log_directory, disk_bytes):
        super().__init__(spec, state_directory, log_directory=log_directory)
        self.disk_bytes = disk_bytes
        self.is_synthetic = self.model.manifest.backend == "synthetic"
        self._mounts = contextlib.ExitStack()

    def start(self):
        for host in self.spec.host_names if self.disk_bytes else ():
            (disk := self.get_data_directory(host).parent).mkdir(parents=True)
            options = f"size={self.disk_bytes}"
            subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", disk], check=True)
            self._mounts.callback(subprocess.run, ["umount", "--lazy", disk])
        super().start()

    def stop(self):
        with self._mounts:
            super().stop()

    def get_data_directory(self, host):
        return self.state_directory / "hosts" / host / "data"

    def get_wrong_values_flag(self, host):
        return self.state_directory / f"{host}.wrong-values"

    def _get_environment(self, host):
        environment = super()._get_environment(host)
        if host in self._workers and self.is_synthetic:
            add_site_directory(environment, "wrong_values")
            environment["PROMISES_WRONG_VALUES_FLAG"] = str(self.get_wrong_values_flag(host))
        elif "--draft-model" in self.spec.coordinator_arguments and self.is_synthetic:
            add_site_directory(environment, "forced_drafts")
        return environment

    def snapshot_disk(self, host):
        """Copy the disk of the frozen host, so that the copy is one that a crash could leave."""
        snapshot = self.state_directory / "snapshots" / host
        shutil.rmtree(snapshot, ignore_errors=True)
        self.pause_host(host)
        try:
            shutil.copytree(self.get_data_directory(host), snapshot)
        finally:
            self.resume_host(host)

    def read_store(self):
        """Return all entries, from a backup."""
        host, path = self.spec.coordinator_names[0], self.state_directory / "backup"
        command = [*self.network.get_command_prefix(host), sys.executable, "-m", "layerpool"]
        command += ["backup", path, "--data-directory", self.get_data_directory(host)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

        async def read_entries():
            async with SqliteStore(path) as store:
                return await store.get_prefix("")

        return asyncio.run(read_entries())

    def kill_host(self, host, disk="keep"):
        super().kill_host(host, "keep" if disk == "keep" else "empty")
        if disk == "old":  # without hard links: other faults corrupt weight files in place
            snapshot = self.state_directory / "snapshots" / host
            shutil.copytree(snapshot, self.get_data_directory(host))

    @contextlib.contextmanager
    def fill_disk(self, host):
        path = self.get_data_directory(host).parent / "filler"
        with path.open("wb", buffering=0) as file, contextlib.suppress(OSError):
            while file.write(bytes(1 << 20)):
                pass
        try:
            yield
        finally:
            path.unlink()

    @contextlib.contextmanager
    def run_duplicate(self, host, is_clone):
        """Run a second worker named `host`, on a copy of its old disk or on an empty one."""
        directory = self.state_directory / f"duplicate-{host}"
        if is_clone:
            shutil.copytree(self.state_directory / "snapshots" / host, directory)
        address = self.network.endpoints[ORIGIN].address
        port = DUPLICATE_PORT + self.spec.host_names.index(host)
        command = [
            *self.network.get_command_prefix(ORIGIN),
            *(sys.executable, "-m", "layerpool", "worker", "--name", host),
            *("--data-directory", str(directory), "--host", address, "--advertise-host", address),
            *("--port", str(port), *self._get_worker_arguments(host)),
        ]
        log_path = self.get_log_path(f"duplicate-{host}")
        process = ProcessGroup(command, self._cleanup, log_path, self._get_environment(host))
        try:
            yield
        finally:
            process.kill()
            shutil.rmtree(directory, ignore_errors=True)
