"""Coordinator discovery by multicast DNS.

An announcement is only a hint: the connection that follows is authenticated by the pool's
certificate authority. Without multicast both functions log a warning and raise no error.
"""

import asyncio
import ipaddress
import logging
import socket
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from hashlib import sha256
from typing import TYPE_CHECKING

from layerpool.desktop.network import list_interfaces
from layerpool.settings import Address

if TYPE_CHECKING:
    from zeroconf.asyncio import AsyncZeroconf

SERVICE_TYPE = "_layerpool._tcp.local."
RESOLVE_TIMEOUT_MS = 3000
INTERFACE_POLL_INTERVAL_S = 5.0

logger = logging.getLogger(__name__)


@asynccontextmanager
async def _open_zeroconf(host: str | None) -> AsyncIterator["AsyncZeroconf"]:
    """Open multicast sockets on the interface of `host`, or on all interfaces for None."""
    from zeroconf import InterfaceChoice, IPVersion
    from zeroconf.asyncio import AsyncZeroconf

    interfaces = InterfaceChoice.All if host is None else [host]
    async with AsyncZeroconf(interfaces, ip_version=IPVersion.V4Only) as zeroconf:
        yield zeroconf


async def announce_coordinator(pool_id: str, name: str, address: Address) -> None:
    """Announce `address` on its own interface until cancelled. Loopback is not announced."""
    from zeroconf import Error, ServiceInfo

    # A DNS label holds 63 bytes. The address is hashed too, so that a coordinator that restarts
    # with a new address does not conflict with the cached record of its old one.
    label = "layerpool-" + sha256(f"{pool_id} {name} {address}".encode()).hexdigest()[:16]
    try:
        host = await asyncio.to_thread(socket.gethostbyname, address.host)
        if ipaddress.ip_address(host).is_loopback:
            return
        service = ServiceInfo(
            SERVICE_TYPE,
            f"{label}.{SERVICE_TYPE}",
            port=address.port,
            properties={"pool": pool_id, "name": name},
            server=f"{label}.local.",
            parsed_addresses=[host],
        )
        async with _open_zeroconf(host) as zeroconf:
            await zeroconf.async_register_service(service, cooperating_responders=True)
            await asyncio.Event().wait()
    except (OSError, RuntimeError, Error) as error:
        logger.warning("mDNS announcement of %s is unavailable: %r", address, error)


async def _browse_current_interfaces(
    pool_id: str, add_address: Callable[[Address], None], host: str | None
) -> None:
    from zeroconf import Error, ServiceStateChange
    from zeroconf.asyncio import AsyncServiceBrowser

    service_names: asyncio.Queue[str] = asyncio.Queue(maxsize=256)

    def enqueue_name(name: str, state_change: ServiceStateChange, **_: object) -> None:
        if state_change is not ServiceStateChange.Removed:
            with suppress(asyncio.QueueFull):
                service_names.put_nowait(name)

    try:
        async with (
            _open_zeroconf(host) as zeroconf,
            AsyncServiceBrowser(zeroconf.zeroconf, SERVICE_TYPE, handlers=[enqueue_name]),
        ):
            while True:
                service = await zeroconf.async_get_service_info(
                    SERVICE_TYPE, await service_names.get(), RESOLVE_TIMEOUT_MS
                )
                if service and service.port and service.properties.get(b"pool") == pool_id.encode():
                    for service_host in service.parsed_addresses():
                        add_address(Address(service_host, service.port))
    except (OSError, RuntimeError, Error) as error:
        logger.warning("mDNS discovery is unavailable: %r", error)


async def browse_coordinators(
    pool_id: str, add_address: Callable[[Address], None], host: str | None = None
) -> None:
    """Call `add_address` for each announced coordinator of `pool_id`, until cancelled."""
    while True:
        # Multicast sockets are bound to addresses, so they are reopened after each change.
        interfaces = list_interfaces()
        async with asyncio.TaskGroup() as task_group:
            browser = task_group.create_task(_browse_current_interfaces(pool_id, add_address, host))
            while list_interfaces() == interfaces:
                await asyncio.sleep(INTERFACE_POLL_INTERVAL_S)
            browser.cancel()
