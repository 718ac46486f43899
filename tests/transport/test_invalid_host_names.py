"""A mistyped host name is refused as an option, and is only unreachable if a peer announces it."""

import pytest

from layerpool.configuration import ConfigurationError
from layerpool.coordinator.config import load_coordinator_config
from layerpool.coordinator.storage.beacon import open_beacon
from layerpool.desktop.config import load_worker_config
from layerpool.settings import Address
from layerpool.transport.connection import CONNECTION_ERRORS
from tests.gateway.fakes import find_free_port
from tests.transport.test_endpoint import server  # noqa: F401

pytestmark = pytest.mark.parametrize("host", ["127.0..1", "a" * 64])


@pytest.mark.parametrize("load_config", [load_worker_config, load_coordinator_config])
@pytest.mark.parametrize("key", ["host", "advertise_host"])
def test_option_is_refused(load_config, key, host):
    with pytest.raises(ConfigurationError, match=f"{key} '{host}' is not a host name"):
        load_config(None, {key: host})


async def test_connection_to_an_announced_name_fails_like_any_other(server, host):  # noqa: F811
    with pytest.raises(CONNECTION_ERRORS):
        async with server.client.connect(Address(host, server.address.port), "control"):
            pass
    await server.check_unaffected()


async def test_beacon_skips_an_announced_name(host):
    port = find_free_port()
    async with open_beacon(Address("127.0.0.1", port - 1)) as beacon:
        await beacon.send_datagrams([Address(host, port - 1), Address("127.0.0.1", port - 1)])
        assert len(await beacon.wait_for_senders()) == 1
