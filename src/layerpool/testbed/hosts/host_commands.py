"""The command lines of a pool's coordinators, workers and origin."""

from __future__ import annotations

import sys
from pathlib import Path

from layerpool.testbed.hosts.network import Network
from layerpool.testbed.hosts.spec import PoolSpec
from layerpool.testbed.scenario import ORIGIN


class HostCommands:
    def __init__(self, spec: PoolSpec, network: Network) -> None:
        self._spec = spec
        self._network = network

    def build_command(self, host: str, data_directory: Path, arguments: list[str]) -> list[str]:
        """Return the command line of `host`. `arguments` are those of the host's role."""
        role = "coordinator" if host in self._spec.coordinator_names else "worker"
        endpoint = self._network.endpoints[host]
        return [
            *self._network.get_command_prefix(host),
            *(sys.executable, "-m", "layerpool", role),
            *("--name", host, "--data-directory", str(data_directory)),
            *("--host", self._network.get_listen_address(host)),
            *("--advertise-host", endpoint.address, "--port", str(endpoint.pool_port)),
            *arguments,
        ]

    def list_coordinator_arguments(
        self, host: str, model_path: Path, join_token: str | None
    ) -> list[str]:
        """Return the arguments of a coordinator.

        `join_token` applies only to a pool with several coordinators.
        """
        spec, options = self._spec, self._spec.options
        values = {
            "--model": model_path,
            "--http-port": self._network.endpoints[host].first_port,
            "--min-worker-count": sum(worker.is_online for worker in spec.workers),
            "--pipeline-count": options.pipeline_count,
            "--standby-mode": options.standby_mode,
            "--cutover-mode": options.cutover_mode,
            "--draft-model": options.draft_model,
        }
        arguments = [str(part) for item in values.items() if item[1] for part in item]
        if not options.prefix_reuse:
            arguments.append("--no-prefix-reuse")
        if not options.speculation:
            arguments.append("--no-speculation")
        if spec.coordinator_count > 1:
            arguments.append("--replicated")
            if join_token is not None:
                arguments += ["--join", join_token, *self._list_address_arguments(host)]
        return [*arguments, "--no-discovery", "--plain-http", *spec.coordinator_arguments]

    def list_worker_arguments(self, host: str, model_path: Path, join_token: str) -> list[str]:
        """Return the arguments of a worker or of the origin. Only the origin reads `model_path`."""
        arguments = ["--join", join_token, "--no-discovery", *self._list_address_arguments(host)]
        if host == ORIGIN:
            return [*arguments, "--origin", str(model_path)]
        worker = next(worker for worker in self._spec.workers if worker.name == host)
        if worker.memory_bytes:
            arguments += ["--memory-gb", str(worker.memory_bytes / 1e9)]
        if worker.failure_domain:
            arguments += [f"--failure-domain={worker.failure_domain}"]
        if switch := self._spec.get_switch_label(worker):
            arguments += [f"--switch={switch}"]
        if self._spec.disk_bytes:
            arguments += ["--disk-gb", str(self._spec.disk_bytes / 1e9)]
        return [*arguments, "--threads", str(self._spec.options.thread_count)]

    def _list_address_arguments(self, host: str) -> list[str]:
        arguments = []
        for name in self._spec.coordinator_names:
            if name != host:
                endpoint = self._network.endpoints[name]
                arguments += ["--coordinator", f"{endpoint.address}:{endpoint.pool_port}"]
        return arguments
