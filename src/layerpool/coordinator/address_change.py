"""Detects that the address which a coordinator advertises no longer reaches its machine."""

from __future__ import annotations

import asyncio
import logging

from layerpool.coordinator.config import CoordinatorConfig
from layerpool.desktop.network import Interface, list_interfaces, rank_reachability, select_host

POLL_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


def is_address_replaced(advertised: Interface, interfaces: list[Interface]) -> bool:
    """An unplugged cable leaves only worse addresses, and so replaces nothing."""
    best_rank = min(map(rank_reachability, interfaces), default=None)
    rank = rank_reachability(advertised)
    is_present = any(interface.host == advertised.host for interface in interfaces)
    return best_rank is not None and (best_rank < rank or (best_rank == rank and not is_present))


async def wait_for_address_change(config: CoordinatorConfig, advertised_host: str) -> None:
    """Never return if an option sets the address."""
    if config.advertise_host or config.host != "0.0.0.0":
        await asyncio.Event().wait()
    matches = (item for item in list_interfaces() if item.host == advertised_host)
    advertised = next(matches, Interface("", advertised_host, 0))
    while not is_address_replaced(advertised, interfaces := list_interfaces()):
        await asyncio.sleep(POLL_INTERVAL_S)
    logger.warning(
        "this machine's address changed from %s to %s; reopening the coordinator's ports",
        advertised_host,
        select_host(interfaces),
    )
