"""Detects that the address which a coordinator advertises no longer reaches its machine."""

from __future__ import annotations

import asyncio
import logging

from layerpool.coordinator.config import CoordinatorConfig
from layerpool.desktop.network import Interface, is_address_replaced, list_interfaces, select_host

POLL_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


async def wait_for_address_change(config: CoordinatorConfig, advertised_host: str) -> None:
    """Return once the advertised address is replaced, or never if an option sets it."""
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
