"""A connection holds large buffers, so reference counting alone must free it."""

import asyncio
import contextlib
import gc
import weakref
from unittest import mock

import pytest

from layerpool.gateway.http import ApiError, convert_errors
from layerpool.protocol.routes import Route
from layerpool.settings import Address
from layerpool.transport.frame_reader import FrameReader
from layerpool.transport.frames import MAX_PAYLOAD_BYTES, PREFIX, ProtocolError
from layerpool.transport.tasks import TaskSet, run_concurrently
from layerpool.worker.links import ActivationLink


@pytest.fixture(autouse=True)
def disable_garbage_collection():
    gc.disable()
    yield
    gc.enable()


@pytest.mark.parametrize("error_type", [ConnectionResetError, ProtocolError])
async def test_frame_reader_is_freed_after_an_error(error_type):
    reader = FrameReader()
    if error_type is ProtocolError:
        PREFIX.pack_into(reader.get_buffer(-1), 0, 1, MAX_PAYLOAD_BYTES + 1)
        reader.buffer_updated(PREFIX.size)
    reader.connection_lost(ConnectionResetError())
    with contextlib.suppress(error_type):
        await reader.read_frame()
    reference = weakref.ref(reader)
    del reader
    assert reference() is None


async def test_closed_activation_link_is_freed():
    endpoint = mock.Mock(connect=lambda *_: contextlib.nullcontext(connection))
    connection = mock.Mock(receive_expected=lambda _: asyncio.Event().wait())
    link = ActivationLink(endpoint, Address("127.0.0.1", 0), Route.DECODE, TaskSet())
    await asyncio.sleep(0)
    link.close()
    reference = weakref.ref(link)
    del link
    for _ in range(3):  # the cancellation, and then the task's callbacks
        await asyncio.sleep(0)
    assert reference() is None


async def test_refused_http_request_is_freed():
    class Request:
        pass

    async def refuse_request(request):
        raise ApiError(401, "invalid_api_key", "the API key is invalid")

    request = Request()
    assert (await convert_errors(request, refuse_request)).status == 401
    reference = weakref.ref(request)
    del request
    assert reference() is None


@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_arguments_of_concurrent_coroutines_are_freed(is_cancelled):
    class Connection:
        async def receive(self, is_failing):
            await asyncio.sleep(0 if is_failing else 60)
            raise EOFError

        async def serve(self):
            with contextlib.suppress(EOFError):
                await run_concurrently(self.receive(not is_cancelled), self.receive(False))

    connection, tasks = Connection(), TaskSet()
    task = tasks.start_task(connection.serve())
    reference = weakref.ref(connection)
    del connection
    await asyncio.sleep(0.01)
    task.cancel()
    del task
    await asyncio.sleep(0.01)
    assert reference() is None
