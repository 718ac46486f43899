"""The sampler process: `SamplerThreads` behind its standard input and output.

Its argument is a model directory, and its first frame has the coordinator's snapshot of that.
It exits with its input.
"""

from __future__ import annotations

import asyncio
import os
import signal
import sys
import threading
from collections.abc import Callable
from pathlib import Path

import msgspec

from layerpool.coordinator.samplers.frames import HEARTBEAT_INTERVAL_S, encode_frame, read_frame
from layerpool.coordinator.samplers.threads import SamplerThreads
from layerpool.models.directory import ModelDirectory, ModelSnapshot
from layerpool.protocol.sampler_jobs import SamplerCommand, SamplerResult

GIL_SWITCH_INTERVAL_S = 0.0002  # a fast sampler takes the GIL several times for each mask


def read_commands(handle_commands: Callable[[list[SamplerCommand]], object]) -> None:
    decoder = msgspec.msgpack.Decoder(list[SamplerCommand])
    try:
        while frame := read_frame():
            handle_commands(decoder.decode(frame))
    finally:
        os._exit(0)  # without waiting for a thread that computes a mask


async def serve_samplers(model_directory: Path) -> None:
    # The pipe stays open until the exit, so that the coordinator reads the true exit code.
    output = os.fdopen(os.dup(sys.stdout.fileno()), "wb", closefd=False)
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())  # a library's output must not corrupt a frame
    try:
        [snapshot] = msgspec.msgpack.decode(read_frame(), type=list[ModelSnapshot])
    except msgspec.DecodeError:  # the coordinator has ended
        return
    model = ModelDirectory(model_directory, False, snapshot)

    def write_results(results: list[SamplerResult]) -> None:
        try:
            output.write(encode_frame(results))
            output.flush()
        except OSError:
            os._exit(0)

    samplers, loop = SamplerThreads(model, write_results), asyncio.get_running_loop()
    threading.Thread(
        target=read_commands,
        args=[lambda commands: loop.call_soon_threadsafe(samplers.submit_commands, commands)],
        daemon=True,
    ).start()
    while True:
        write_results([])
        await asyncio.sleep(HEARTBEAT_INTERVAL_S)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the coordinator ends this process
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
    asyncio.run(serve_samplers(Path(sys.argv[1])))
