import asyncio
import subprocess
import sys

from layerpool.desktop.discovery import browse_coordinators
from layerpool.settings import Address

ANNOUNCE_SCRIPT = """
import asyncio
from layerpool.desktop.discovery import announce_coordinator
from layerpool.desktop.network import get_default_host
from layerpool.settings import Address

async def announce_two_pools():
    await asyncio.gather(
        announce_coordinator("other-pool", "first", Address(get_default_host(), 7500)),
        announce_coordinator("pool", "first", Address(get_default_host(), 7400)),
    )

asyncio.run(announce_two_pools())
"""


async def test_browser_reports_only_coordinators_of_its_pool(lan):
    lan.add_host("first", "10.20.0.2")
    addresses = asyncio.Queue()
    browser = asyncio.create_task(browse_coordinators("pool", addresses.put_nowait))
    command = [*lan.get_command_prefix("first"), sys.executable, "-c", ANNOUNCE_SCRIPT]
    with subprocess.Popen(command) as announcer:
        try:
            found_addresses = {await asyncio.wait_for(addresses.get(), 60)}
            await asyncio.sleep(1.5)
        finally:
            announcer.kill()
            browser.cancel()
            await asyncio.wait([browser])
    while not addresses.empty():
        found_addresses.add(addresses.get_nowait())
    assert found_addresses == {Address("10.20.0.2", 7400)}
