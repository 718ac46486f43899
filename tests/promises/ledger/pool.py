"""A small pool whose coordinators stop at a chosen commit."""

import asyncio
import json
import os
import shutil
import sys

from layerpool.settings import RUNTIME_ALLOWANCE_BYTES
from layerpool.testbed.hosts.spec import PoolSpec, WorkerSpec
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.scenario import ModelTable
from tests.promises.history import get_time_s
from tests.promises.pool import FaultyPool, add_site_directory

MODEL = ModelTable(
    layer_count=4,
    layer_weight_bytes=1_000_000,
    cache_bytes_per_token=16,
    activation_bytes=64,
    max_context_tokens=65536,
    batch_cost_ms=1.5,
    token_cost_ms=0.004,
    context_cost_ms=0.0,
)
TRIGGER_TIMEOUT_S = 20.0


def create_spec(model_path, coordinator_count, pipeline_count=None):
    """Without root, the pool has no link faults. Each worker can hold the model."""
    workers = tuple(WorkerSpec(f"desk-{i}", RUNTIME_ALLOWANCE_BYTES + 10**8) for i in range(2))
    link_bytes_per_s = 125e6 if os.geteuid() == 0 else None
    options = PoolOptions(pipeline_count=pipeline_count)
    return PoolSpec(model_path, workers, coordinator_count, link_bytes_per_s, options=options)


class HookedPool(FaultyPool):
    def __init__(self, spec, state_directory, log_directory, disk_bytes=None):
        super().__init__(spec, state_directory, log_directory, disk_bytes)
        self.hook_directory = state_directory / "hooks"
        self.hook_directory.mkdir(parents=True)
        self._is_token_omitted = False
        self.set_clock_offset(0)

    def _get_coordinator_arguments(self, host):
        arguments = super()._get_coordinator_arguments(host)
        if self._is_token_omitted and "--join" in arguments:
            del arguments[(index := arguments.index("--join")) : index + 2]
        return arguments

    def start_without_token(self, host):
        self._is_token_omitted = True
        self.start_host(host)
        self._is_token_omitted = False

    def _get_environment(self, host):
        environment = super()._get_environment(host)
        if host in self.spec.coordinator_names:
            add_site_directory(environment, "ledger/store_hooks")
            environment["PROMISES_HOOK_DIRECTORY"] = str(self.hook_directory)
            environment["PROMISES_HOST"] = host
        return environment

    def get_url(self, host):
        return self.network.endpoints[host].url

    def set_clock_offset(self, offset_s):
        (path := self.hook_directory / "next-clock-offset").symlink_to(str(offset_s))
        path.rename(self.hook_directory / "clock-offset")

    def set_trigger(self, pattern, moment, hosts):
        """`pattern` matches "put KEY" or "delete KEY", and `moment` is before or after."""
        path = self.hook_directory / "next-trigger.json"
        path.write_text(json.dumps({"pattern": pattern, "moment": moment, "hosts": hosts}))
        path.rename(self.hook_directory / "trigger.json")

    async def wait_for_trigger(self):
        """Return the coordinator that has stopped, or None if no commit has matched."""
        deadline_s = get_time_s() + TRIGGER_TIMEOUT_S
        while (self.hook_directory / "trigger.json").exists() and get_time_s() < deadline_s:
            await asyncio.sleep(0.005)
        (self.hook_directory / "trigger.json").unlink(missing_ok=True)
        for path in self.hook_directory.glob("fired-*"):
            path.unlink()
            self.pause_host(host := path.name.removeprefix("fired-"))
            return host
        return None

    def replace_disk(self, host, source=None):
        """The host must not run. Without `source`, its disk is empty."""
        shutil.rmtree(self.get_data_directory(host), ignore_errors=True)
        if source:
            shutil.copytree(source, self.get_data_directory(host))

    async def run_command(self, host, *arguments):
        """Run `layerpool` on a coordinator's machine. Return the exit code and the output."""
        command = [*self.network.get_command_prefix(host), sys.executable, "-m", "layerpool"]
        command += [*arguments, "--data-directory", self.get_data_directory(host)]
        process = await asyncio.create_subprocess_exec(
            *map(str, command), stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
        )
        output, _ = await process.communicate()
        return process.returncode, output.decode()
