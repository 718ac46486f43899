"""Starts the sampler process on demand, and replaces it if it exits or stops answering."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import sys
from collections import Counter
from collections.abc import Iterable

import msgspec

from layerpool.coordinator.samplers.frames import LENGTH_PREFIX, encode_frame
from layerpool.coordinator.samplers.threads import ResultHandler
from layerpool.models.directory import ModelDirectory
from layerpool.protocol.sampler_jobs import SamplerCommand, SamplerId, SamplerJob, SamplerResult
from layerpool.transport.tasks import TaskSet, run_concurrently

MAX_SILENT_SECOND_COUNT = 20  # covers the start, and the indexing of a large vocabulary
MAX_LOSS_COUNT = 3
"""A request fails if the process ends this often in a row before it has that request's result."""

logger = logging.getLogger(__name__)


class SamplerProcess:
    """Has the interface of `SamplerThreads`. A lost sampler is rebuilt from its tokens."""

    def __init__(
        self, model: ModelDirectory, handle_results: ResultHandler, tasks: TaskSet
    ) -> None:
        self._model = model
        self._tokenizer_digest = model.tokenizer_digest
        self._handle_results = handle_results
        self._tasks = tasks
        self._task: asyncio.Task[None] | None = None
        self._input: asyncio.StreamWriter | None = None
        self._unsent_commands: list[SamplerCommand] = []  # until the process has started
        self._awaited_indexes: dict[SamplerId, int] = {}
        self._loss_counts: Counter[SamplerId] = Counter()
        self._silent_second_count = 0

    def submit_commands(self, commands: Iterable[SamplerCommand]) -> None:
        for command in commands:
            if isinstance(command, SamplerJob):
                self._awaited_indexes[command.sampler_id] = command.token_index
                self._task = self._task or self._tasks.start_task(self._run_process())
            else:
                self._awaited_indexes.pop(command.sampler_id, None)
                self._loss_counts.pop(command.sampler_id, None)
            if self._task:
                self._unsent_commands.append(command)
        self._send_commands()

    def close(self) -> None:
        if self._task:
            self._task.cancel()

    def _send_commands(self) -> None:
        if self._input and self._unsent_commands and not self._input.is_closing():
            self._input.write(encode_frame(self._unsent_commands))
            self._unsent_commands.clear()

    async def _run_process(self) -> None:
        try:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", __package__),
                *(str(self._model.path), self._tokenizer_digest),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
            )
        except OSError as error:
            self._report_loss(f"cannot start: {error}")
            return
        assert process.stdout is not None
        self._input, self._silent_second_count = process.stdin, 0
        self._send_commands()
        try:
            await run_concurrently(
                self._receive_results(process.stdout),
                self._wait_for_silence(),
                return_when=asyncio.FIRST_COMPLETED,
            )
        finally:
            self._input = None
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()
        is_silent = self._silent_second_count >= MAX_SILENT_SECOND_COUNT
        self._report_loss("stopped answering" if is_silent else f"ended ({process.returncode})")

    async def _receive_results(self, output: asyncio.StreamReader) -> None:
        decoder = msgspec.msgpack.Decoder(list[SamplerResult])
        with contextlib.suppress(EOFError, OSError):
            while True:
                [size_bytes] = LENGTH_PREFIX.unpack(await output.readexactly(LENGTH_PREFIX.size))
                results = decoder.decode(await output.readexactly(size_bytes))
                self._silent_second_count = 0
                for result in results:
                    if self._awaited_indexes.get(result.sampler_id) == result.token_index:
                        del self._awaited_indexes[result.sampler_id]
                    if result.parameters is not None:
                        self._loss_counts.pop(result.sampler_id, None)
                if results:
                    self._handle_results(results)

    async def _wait_for_silence(self) -> None:
        """Count intervals, so that a freeze of the whole machine is not taken for a silence."""
        while self._silent_second_count < MAX_SILENT_SECOND_COUNT:
            await asyncio.sleep(1)
            self._silent_second_count += 1

    def _report_loss(self, cause: str) -> None:
        logger.warning("the sampler process %s", cause)
        awaited_indexes, self._awaited_indexes = self._awaited_indexes, {}
        self._task, self._unsent_commands = None, []
        self._loss_counts.update(awaited_indexes.keys())
        reason = f"the sampler process {cause}, {MAX_LOSS_COUNT} times in a row for this request"
        self._handle_results(
            [
                SamplerResult(key, index, error=reason * (self._loss_counts[key] >= MAX_LOSS_COUNT))
                for key, index in awaited_indexes.items()
            ]
        )
