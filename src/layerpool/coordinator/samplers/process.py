"""Starts the sampler process on demand, and replaces it if it exits or stops answering."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import sys
from collections import Counter
from collections.abc import Iterable

import msgspec
import psutil

from layerpool.coordinator.samplers.frames import HEARTBEAT_INTERVAL_S, LENGTH_PREFIX, encode_frame
from layerpool.coordinator.samplers.threads import ResultHandler
from layerpool.models.directory import ModelDirectory
from layerpool.protocol.sampler_jobs import SamplerCommand, SamplerId, SamplerJob, SamplerResult
from layerpool.transport.tasks import TaskSet, run_concurrently

MAX_IDLE_S = 20.0  # covers the start, and the indexing of a large vocabulary
MAX_FREEZE_S = 0.6
"""Of a process that neither answers, nor uses CPU time, nor waits for a processor or a disk."""

ISOLATION_LOSS_COUNT = 2
"""After this many losses without a result, the jobs of such requests run one at a time."""
MAX_LOSS_COUNT = 3
"""A request fails if the process ends this often in a row while it has that request's job."""

_ACTIVE_STATUSES = (psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP)

logger = logging.getLogger(__name__)


class SamplerProcess:
    """Has the interface of `SamplerThreads`. A lost sampler is rebuilt from its tokens."""

    def __init__(
        self, model: ModelDirectory, handle_results: ResultHandler, tasks: TaskSet
    ) -> None:
        self._model = model
        self._first_frame = encode_frame([model.snapshot])
        self._handle_results = handle_results
        self._tasks = tasks
        self._task: asyncio.Task[None] | None = None
        self._input: asyncio.StreamWriter | None = None
        self._unsent_commands: list[SamplerCommand] = []  # until the process has started
        self._awaited_job_ids: dict[SamplerId, int] = {}
        self._loss_counts: Counter[SamplerId] = Counter()
        self._isolated_id: SamplerId | None = None  # the last one taken from `_deferred_jobs`
        self._deferred_jobs: dict[SamplerId, SamplerJob] = {}  # see `ISOLATION_LOSS_COUNT`
        self._frame_count = 0  # received from the present process

    def submit_commands(self, commands: Iterable[SamplerCommand]) -> None:
        for command in commands:
            if not isinstance(command, SamplerJob):
                self._awaited_job_ids.pop(command.sampler_id, None)
                self._loss_counts.pop(command.sampler_id, None)
                self._deferred_jobs.pop(command.sampler_id, None)
                if self._task:
                    self._unsent_commands.append(command)
            elif self._loss_counts[command.sampler_id] >= ISOLATION_LOSS_COUNT:
                self._deferred_jobs[command.sampler_id] = command
            else:
                self._queue_job(command)
        self._send_commands()

    def close(self) -> None:
        if self._task:
            self._task.cancel()

    def _queue_job(self, job: SamplerJob) -> None:
        self._awaited_job_ids[job.sampler_id] = job.job_id
        self._unsent_commands.append(job)
        self._task = self._task or self._tasks.start_task(self._run_process())

    def _send_commands(self) -> None:
        isolated_id = self._isolated_id
        is_isolating = isolated_id in self._awaited_job_ids and isolated_id in self._loss_counts
        if self._deferred_jobs and not is_isolating:
            self._isolated_id = next(iter(self._deferred_jobs))
            self._queue_job(self._deferred_jobs.pop(self._isolated_id))
        if self._input and self._unsent_commands and not self._input.is_closing():
            self._input.write(encode_frame(self._unsent_commands))
            self._unsent_commands.clear()

    async def _run_process(self) -> None:
        try:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", __package__),
                self._model.path,
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
            )
        except OSError as error:
            self._report_loss(f"cannot start: {error}")
            return
        assert process.stdin is not None and process.stdout is not None
        if not process.stdin.is_closing():  # uvloop would raise RuntimeError
            process.stdin.write(self._first_frame)
        self._input, self._frame_count = process.stdin, 0
        self._send_commands()
        try:
            await run_concurrently(
                self._receive_results(process.stdout),
                self._wait_until_unresponsive(process.pid),
                return_when=asyncio.FIRST_COMPLETED,
            )
            has_exited = process.stdout.at_eof()
        finally:
            self._input = None
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            return_code = await process.wait()
        cause = f"ended ({return_code})" if has_exited else "stopped answering"
        # A signal during the start is no job's fault. An exit then would repeat without end.
        self._report_loss(cause, is_counted=self._frame_count > 0 or return_code >= 0)

    async def _receive_results(self, output: asyncio.StreamReader) -> None:
        decoder = msgspec.msgpack.Decoder(list[SamplerResult])
        with contextlib.suppress(EOFError, OSError):
            while True:
                [size_bytes] = LENGTH_PREFIX.unpack(await output.readexactly(LENGTH_PREFIX.size))
                results = decoder.decode(await output.readexactly(size_bytes))
                self._frame_count += 1
                for result in results:
                    if self._awaited_job_ids.get(result.sampler_id) == result.job_id:
                        del self._awaited_job_ids[result.sampler_id]
                    if result.parameters is not None:
                        self._loss_counts.pop(result.sampler_id, None)
                if results:
                    self._handle_results(results)
                    self._send_commands()

    async def _wait_until_unresponsive(self, pid: int) -> None:
        """Count intervals, so that a freeze of the whole machine is not taken for a silence."""
        idle_s = freeze_s = cpu_s = 0.0
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(pid)
            while idle_s < MAX_IDLE_S and freeze_s < MAX_FREEZE_S:
                frame_count = self._frame_count
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
                if self._frame_count > frame_count:
                    idle_s = freeze_s = 0.0
                    continue
                previous_cpu_s, cpu_s = cpu_s, sum(process.cpu_times()[:2])
                is_active = cpu_s > previous_cpu_s or process.status() in _ACTIVE_STATUSES
                idle_s += HEARTBEAT_INTERVAL_S
                freeze_s = 0.0 if is_active else freeze_s + HEARTBEAT_INTERVAL_S

    def _report_loss(self, cause: str, is_counted: bool = True) -> None:
        logger.warning("the sampler process %s", cause)
        awaited_job_ids, self._awaited_job_ids = self._awaited_job_ids, {}
        self._task, self._unsent_commands = None, []
        if is_counted:
            self._loss_counts.update(awaited_job_ids.keys())
        reason = f"the sampler process {cause}, {MAX_LOSS_COUNT} times in a row for this request"
        self._handle_results(
            [
                SamplerResult(
                    key, job_id, error=reason * (self._loss_counts[key] >= MAX_LOSS_COUNT)
                )
                for key, job_id in awaited_job_ids.items()
            ]
        )
        self._send_commands()
