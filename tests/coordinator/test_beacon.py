"""A coordinator whose UDP port is in use names the port and the cause."""

import errno
import os
import socket

import pytest

from layerpool.coordinator.storage.beacon import open_beacon
from layerpool.errors import LayerpoolError
from layerpool.security.rpc import ENROLLMENT_PORT_OFFSET
from layerpool.settings import Address


def test_error_names_the_cause_if_the_port_is_in_use():
    """The coordinator runs on uvloop, whose `OSError` for a failed `bind` has no `strerror`."""
    uvloop = pytest.importorskip("uvloop")

    async def bind_port(port):
        async with open_beacon(Address("127.0.0.1", port - ENROLLMENT_PORT_OFFSET)):
            pass

    with socket.socket(type=socket.SOCK_DGRAM) as holder:
        holder.bind(("127.0.0.1", 0))
        port = holder.getsockname()[1]
        with pytest.raises(LayerpoolError, match=f"cannot listen on UDP 127.0.0.1:{port}") as error:
            uvloop.run(bind_port(port))
    assert os.strerror(errno.EADDRINUSE) in str(error.value)
