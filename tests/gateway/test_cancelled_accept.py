"""A gateway that stops, as at a change of the model, ends its handlers without a traceback."""

import asyncio
import socket
import time

import uvloop
from aiohttp import web

from layerpool.gateway import server as gateway_server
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


async def test_handler_that_ends_at_the_shutdown_timeout_logs_no_traceback(
    start_gateway, session, monkeypatch, caplog
):
    loop, started, released = asyncio.get_running_loop(), asyncio.Event(), asyncio.Event()

    async def handle_request(request):
        started.set()
        await released.wait()
        return web.Response(text="answer")

    async def shut_down_handler(handler, timeout, shutdown=web.RequestHandler.shutdown):
        # The blocked loop runs the release and the timeout in one iteration, in that order.
        loop.call_soon(time.sleep, 2 * timeout)
        loop.call_later(timeout / 2, released.set)
        await shutdown(handler, timeout)

    route = web.get("/v1/models", handle_request)
    monkeypatch.setattr(gateway_server, "_get_model_routes", lambda manifest: [route])
    gateway = await start_gateway()
    monkeypatch.setattr(web.RequestHandler, "shutdown", shut_down_handler)
    response = asyncio.ensure_future(session.get(f"{gateway.url}/v1/models"))
    await started.wait()
    await gateway.stop()
    assert await (await response).text() == "answer"
    assert not [record for record in caplog.records if record.exc_info]
