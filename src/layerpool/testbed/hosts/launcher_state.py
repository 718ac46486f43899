"""What a launcher keeps across restarts: the pool's keys, and the network of its hosts."""

from __future__ import annotations

import logging
from typing import Literal

import msgspec

from layerpool.testbed.hosts.cleanup import CleanupProcess
from layerpool.testbed.hosts.namespaces import NamespaceNetwork, NamespacesUnavailableError
from layerpool.testbed.hosts.network import Endpoint, LoopbackNetwork, Network
from layerpool.testbed.hosts.spec import PoolSpec

STATE_FILE_NAME = "launcher.json"
DEFAULT_LINK_BYTES_PER_S = 125e6

logger = logging.getLogger(__name__)


class Access(msgspec.Struct):
    """A coordinator's access.json."""

    api_key: str | None = None
    admin_key: str | None = None
    worker_token: str = ""
    coordinator_token: str = ""


class LauncherState(msgspec.Struct):
    format_version: Literal[1] = 1
    network_kind: str | None = None
    endpoints: dict[str, Endpoint] = {}
    access: Access | None = None
    joined_coordinators: set[str] = set()


def create_network(spec: PoolSpec, state: LauncherState, cleanup: CleanupProcess) -> Network:
    """Return the network of the hosts: namespaces, or else loopback.

    Coordinators and their store know each other by address, so a restart keeps them.
    """
    is_limited = spec.link_bytes_per_s is not None and spec.options.use_namespaces
    kind = state.network_kind or ("namespaces" if is_limited else "loopback")
    if kind == "namespaces":
        rates = {
            host: spec.get_link_rate(host) or DEFAULT_LINK_BYTES_PER_S for host in spec.host_names
        }
        try:
            return NamespaceNetwork(
                rates,
                state.endpoints,
                cleanup,
                list(spec.uplink_bytes_per_s),
                spec.switches_by_host,
            )
        except NamespacesUnavailableError as error:
            if state.network_kind:
                raise
            logger.warning("using loopback, without link limits or partitions: %s", error)
    return LoopbackNetwork(spec.host_names, state.endpoints, spec.preferred_http_port)
