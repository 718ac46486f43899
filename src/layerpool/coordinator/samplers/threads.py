"""Runs samplers on threads, so that a slow one delays only slow ones of the same API key."""

from __future__ import annotations

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from enum import Enum
from functools import partial

from layerpool.environment import get_thread_time_s
from layerpool.models.grammar import GrammarError
from layerpool.models.interface import Model
from layerpool.models.sequence_sampler import SequenceSampler
from layerpool.protocol.requests import GenerationRequest
from layerpool.protocol.sampler_jobs import SamplerCommand, SamplerId, SamplerJob, SamplerResult
from layerpool.transport.fair_executor import FairExecutor

THREAD_COUNT = 8
SLICE_CPU_S = 0.002
"""A queue gives up its thread after this long. A sampler that alone takes longer is slow."""

ResultHandler = Callable[[list[SamplerResult]], None]

logger = logging.getLogger(__name__)


class _Speed(Enum):
    """Each API key has a queue for each value."""

    UNKNOWN = "unknown"  # its grammar is not compiled yet
    FAST = "fast"
    SLOW = "slow"


@dataclass(eq=False)
class _Entry:
    """One sequence's sampler. At most one job for it is queued or running."""

    request: GenerationRequest
    job_id: int = 0
    token_ids: list[int] = field(default_factory=list)
    draft_token_ids: list[int] = field(default_factory=list)
    sampler: SequenceSampler | None = None
    speed: _Speed = _Speed.UNKNOWN
    is_busy: bool = False


_Queue = deque[tuple[SamplerId, _Entry]]


class SamplerThreads:
    def __init__(self, model: Model, handle_results: ResultHandler) -> None:
        self._model = model
        self._handle_results = handle_results
        self._executor = FairExecutor(THREAD_COUNT, "sampler")
        self._entries: dict[SamplerId, _Entry] = {}
        self._queues: dict[tuple[str, _Speed], _Queue] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def submit_commands(self, commands: Iterable[SamplerCommand]) -> None:
        for command in commands:
            if isinstance(command, SamplerJob):
                self._queue_job(command)
            else:
                self._entries.pop(command.sampler_id, None)

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        self._executor.close()

    def _queue_job(self, job: SamplerJob) -> None:
        if job.request is not None:
            self._entries[job.sampler_id] = _Entry(job.request)
        entry = self._entries.get(job.sampler_id)
        known_count = job.token_index - len(job.token_ids)
        if entry is None or entry.is_busy or len(entry.token_ids) != known_count:
            result = SamplerResult(job.sampler_id, job.job_id)
            asyncio.get_running_loop().call_soon(self._handle_results, [result])
            return
        entry.token_ids += job.token_ids
        entry.job_id, entry.draft_token_ids, entry.is_busy = job.job_id, job.draft_token_ids, True
        flow_id = entry.request.api_key_id, entry.speed
        if flow_id not in self._queues:
            self._queues[flow_id] = deque()
            task = asyncio.create_task(self._drain_queue(flow_id))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        self._queues[flow_id].append((job.sampler_id, entry))

    async def _drain_queue(self, flow_id: tuple[str, _Speed]) -> None:
        queue = self._queues[flow_id]
        while queue:
            results = await self._executor.run_call(flow_id, partial(self._run_slice, queue))
            self._handle_results(results)
        del self._queues[flow_id]

    def _run_slice(self, queue: _Queue) -> list[SamplerResult]:
        """Compute results from `queue` for up to `SLICE_CPU_S`.

        This runs on a thread. The event loop meanwhile only appends to `queue`.
        """
        results = []
        cpu_s = get_thread_time_s()
        deadline_s = cpu_s + SLICE_CPU_S
        while queue and cpu_s < deadline_s:
            sampler_id, entry = queue.popleft()
            if self._entries.get(sampler_id) is entry:
                was_compiled = entry.sampler is not None
                results.append(self._compute_result(sampler_id, entry))
                start_s, cpu_s = cpu_s, get_thread_time_s()
                if cpu_s - start_s <= SLICE_CPU_S * (1 + len(entry.draft_token_ids)):
                    entry.speed = _Speed.FAST
                elif was_compiled:
                    entry.speed = _Speed.SLOW
                entry.is_busy = False
        return results

    def _compute_result(self, sampler_id: SamplerId, entry: _Entry) -> SamplerResult:
        job_id, token_index = entry.job_id, len(entry.token_ids)
        try:
            entry.sampler = entry.sampler or create_sampler(self._model, entry.request)
            parameters = entry.sampler.create_parameters(entry.token_ids)
            draft_parameters = entry.sampler.create_draft_parameters(entry.draft_token_ids)
        except GrammarError as error:
            reason = f"the schema cannot be enforced at token {token_index}: {error}"
            return SamplerResult(sampler_id, job_id, error=reason)
        except Exception as error:  # it must end this request, and no other one of its queue
            logger.exception("the sampler of %s failed", sampler_id.request_id)
            reason = f"the sampler failed at token {token_index} with {type(error).__name__}"
            return SamplerResult(sampler_id, job_id, error=reason)
        return SamplerResult(sampler_id, job_id, parameters, draft_parameters=draft_parameters)


def create_sampler(model: Model, request: GenerationRequest) -> SequenceSampler:
    assert request.sampling_options is not None
    final_token_ids = request.get_final_token_ids(model.manifest.end_token_ids)
    return SequenceSampler(
        model, request.sampling, request.sampling_options, request.prompt_token_ids, final_token_ids
    )
