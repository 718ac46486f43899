"""Starts the draft process with its first job, and replaces it if it exits."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import sys
from collections.abc import Callable

import msgspec

from layerpool.coordinator.samplers.frames import LENGTH_PREFIX, encode_frame
from layerpool.protocol.draft_jobs import DraftJob, DraftResult

RESTART_DELAY_S = 10.0

logger = logging.getLogger(__name__)


class DraftProcess:
    """Has one job at a time. While the process is frozen or absent, its leader submits no other."""

    def __init__(self, model_directory: str, handle_result: Callable[[DraftResult], None]) -> None:
        self._model_directory = model_directory
        self._handle_result = handle_result
        self._jobs: asyncio.Queue[DraftJob] = asyncio.Queue()

    def submit_job(self, job: DraftJob) -> None:
        self._jobs.put_nowait(job)

    async def run_forever(self) -> None:
        while True:
            try:
                await self._run_process(await self._jobs.get())
            except (EOFError, OSError) as error:
                logger.warning(
                    "the draft model's process has failed with %s; it restarts in %.0f s",
                    type(error).__name__,
                    RESTART_DELAY_S,
                )
            await asyncio.sleep(RESTART_DELAY_S)
            self._handle_result(DraftResult([]))

    async def _run_process(self, job: DraftJob) -> None:
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", __package__, self._model_directory),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
        )
        assert process.stdin is not None and process.stdout is not None
        decoder = msgspec.msgpack.Decoder(list[DraftResult])
        try:
            while True:
                if process.stdin.is_closing():  # uvloop would raise RuntimeError
                    raise BrokenPipeError("the draft process has exited")
                process.stdin.write(encode_frame([job]))
                prefix = await process.stdout.readexactly(LENGTH_PREFIX.size)
                frame = await process.stdout.readexactly(*LENGTH_PREFIX.unpack(prefix))
                self._handle_result(*decoder.decode(frame))
                job = await self._jobs.get()
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()
