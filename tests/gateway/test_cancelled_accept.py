"""A connection whose setup is cancelled, as at a change of the model, ends its handler."""

import asyncio
import socket

import uvloop
from aiohttp import web

from layerpool.gateway.listener import Connections


def test_cancelled_setup_writes_no_response_to_the_closed_transport(caplog):
    async def handle_request(request):
        return web.Response(text="answer")

    async def cancel_setup():
        class CancellingHandler(web.RequestHandler):
            def connection_made(self, transport):
                super().connection_made(transport)
                self.data_received(b"GET / HTTP/1.1\r\nHost: pool\r\n\r\n")
                task.cancel()

        server = web.Server(handle_request, handler_cancellation=True)
        protocol = CancellingHandler(server, loop=asyncio.get_running_loop())
        with (
            socket.create_server(("127.0.0.1", 0)) as listener,
            socket.create_connection(listener.getsockname()) as client,
        ):
            client.send(b"G")
            setup = Connections(None)._start_protocol(listener.accept()[0], protocol)
            task = asyncio.create_task(setup)
            await asyncio.wait([task])
            await asyncio.sleep(0.1)
        assert not caplog.records
        assert not server.connections

    uvloop.run(cancel_setup())
