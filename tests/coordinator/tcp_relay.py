"""A relay on loopback that a test can disconnect from its target."""

import asyncio
import contextlib


class TcpRelay:
    """While it is cut, it holds all bytes back, as a firewall that drops packets does."""

    def __init__(self, target_port, address=("127.0.0.1", 0)):
        self._address = address
        self._target_port = target_port
        self._is_connected = asyncio.Event()
        self._is_connected.set()
        self._tasks = set()

    async def __aenter__(self):
        self._loop = asyncio.get_running_loop()
        self._server = await asyncio.start_server(self._start_relay, *self._address)
        self.port = self._server.sockets[0].getsockname()[1]
        return self

    async def __aexit__(self, *exception):
        self._server.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def set_connected(self, is_connected):
        """Call this from another thread. It returns once the change applies."""

        async def change_state():
            self._is_connected.set() if is_connected else self._is_connected.clear()

        asyncio.run_coroutine_threadsafe(change_state(), self._loop).result()

    def _start_relay(self, reader, writer):
        self._tasks.add(task := asyncio.create_task(self._relay_connection(reader, writer)))
        task.add_done_callback(self._tasks.discard)

    async def _relay_connection(self, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self._target_port)
            await asyncio.gather(
                self._copy_bytes(reader, far_writer), self._copy_bytes(far_reader, writer)
            )

    async def _copy_bytes(self, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(2**16):
                await self._is_connected.wait()
                writer.write(data)
                await writer.drain()
