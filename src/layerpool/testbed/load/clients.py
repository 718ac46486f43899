"""The clients of a run. They record what arrives and when, and repair nothing."""

from __future__ import annotations

import asyncio
import contextlib
from array import array
from collections import Counter
from collections.abc import AsyncIterator, Coroutine, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Protocol, TypeVar

from layerpool.client import RefusedError, StreamError, StreamLostError
from layerpool.environment import get_time_s
from layerpool.testbed.load.workload import PlannedRequest, Workload
from layerpool.testbed.reports.records import Outcome, StreamRecord
from layerpool.testbed.scenario import Event

TEMPERATURE = 1.0
SLOW_READER_PAUSE_S = 30.0
RETRY_DELAY_S = 1.0
CALIBRATION_OUTPUT_TOKENS = 16

Result = TypeVar("Result")


class Completion(Protocol):
    """The part of `ChunkStream` that a load uses."""

    current_url: str | None
    request_id: str | None
    resume_count: int

    def __aiter__(self) -> AsyncIterator[dict[str, Any]]: ...

    async def aclose(self) -> None: ...


class Client(Protocol):
    def stream_completion(self, body: Mapping[str, Any]) -> Completion: ...


@dataclass(eq=False, slots=True)
class _Stream:
    """Tokens are kept in arrays, which are small and invisible to the garbage collector."""

    request: PlannedRequest
    kind: str
    sent_s: float
    end_s: float = 0.0  # 0 while it runs
    outcome: Outcome = "cancelled"
    message: str | None = None
    request_id: str | None = None
    resume_count: int = 0
    token_ids: array[int] = field(default_factory=lambda: array("i"))
    token_indexes: array[int] = field(default_factory=lambda: array("i"))
    token_times_s: array[float] = field(default_factory=lambda: array("d"))


class LoadGenerator:
    """Times are `get_time_s()` until `iterate_records` shifts them."""

    def __init__(
        self,
        clients: Sequence[Client],
        model_name: str,
        workload: Workload,
        task_group: asyncio.TaskGroup,
    ) -> None:
        self._clients = clients  # one for each API key
        self._model_name = model_name
        self._workload = workload
        self._task_group = task_group
        self._tasks: dict[asyncio.Task[Any], None] = {}  # ordered, for repeatable simulations
        self._streams: list[_Stream] = []
        self._connections: dict[_Stream, Completion] = {}
        self._is_closed_loop = True
        self.started_client_count = 0
        self.token_count = 0

    def count_waiting_streams(self, min_duration_s: float = 0.0) -> int:
        max_sent_s = get_time_s() - min_duration_s
        return sum(not s.token_ids and s.sent_s <= max_sent_s for s in self._connections)

    def count_running_streams(self) -> int:
        return len(self._connections) - self.count_waiting_streams()

    def count_connections(self) -> Counter[str]:
        return Counter(c.current_url for c in self._connections.values() if c.current_url)

    def start_calibration(self, client_count: int, duration_s: float) -> None:
        """Short requests that give the planner samples. Clients start over the first half."""

        async def run_client(index: int) -> None:
            generator = self._workload.create_generator(f"calibration/{index}")
            await asyncio.sleep(duration_s / 2 * index / client_count)
            while True:
                lengths = self._workload.draw_scaled_lengths(generator, CALIBRATION_OUTPUT_TOKENS)
                request = self._workload.draw_request(generator, lengths, has_interruptions=False)
                await self._send_request(request, "calibration")

        for index in range(client_count):
            self._start_task(run_client(index))

    def start_closed_loop(self, client_count: int) -> None:
        """Start each client in the middle of a stream.

        Only a window of first requests waits for prefill at a time. The requests that replace
        finished ones bypass it, so they do not accumulate behind the remaining first requests.
        """
        window = asyncio.Semaphore(max(16, client_count // 8))

        async def send_first_request(request: PlannedRequest) -> Sequence[int]:
            has_started = asyncio.Event()
            async with window:
                first = self._start_task(self._send_request(request, "initial", has_started))
                await has_started.wait()
            self.started_client_count += 1
            return await first

        async def run_client(index: int) -> None:
            generator = self._workload.create_generator(f"client/{index}")
            lengths = self._workload.draw_steady_state_lengths(generator)
            await send_first_request(self._workload.draw_request(generator, lengths))
            while self._is_closed_loop:
                lengths = self._workload.draw_lengths(generator)
                await self._send_request(self._workload.draw_request(generator, lengths), "regular")

        async def run_conversations(index: int) -> None:
            workload = self._workload
            generator = workload.create_generator(f"client/{index}")
            conversation = workload.draw_steady_state_conversation(generator)
            lengths, kind = workload.draw_steady_state_lengths(generator), "initial"
            while True:
                while not (request := workload.draw_turn(generator, conversation, lengths)):
                    conversation = workload.draw_conversation(generator)
                if kind == "initial":
                    token_ids = await send_first_request(request)
                else:
                    token_ids = await self._send_request(request, kind)
                conversation.record_turn(request, token_ids)
                await asyncio.sleep(workload.draw_think_time_s(generator))
                lengths, kind = workload.draw_lengths(generator), "regular"

        run = run_conversations if self._workload.has_conversations else run_client
        for index in range(client_count):
            self._start_task(run(index))

    def switch_to_open_loop(self, requests_per_hour: float) -> None:
        """Running streams continue, but new ones come from a Poisson process."""

        async def send_arrivals() -> None:
            generator = self._workload.create_generator("arrivals")
            arrival_s = get_time_s()
            while True:
                arrival_s += generator.expovariate(requests_per_hour / 3600)
                await asyncio.sleep(arrival_s - get_time_s())
                request = self._workload.draw_request(
                    generator, self._workload.draw_lengths(generator)
                )
                self._start_task(self._send_request(request, "regular"))

        self._is_closed_loop = False
        self._start_task(send_arrivals())

    def start_burst(self, event_index: int, event: Event) -> None:
        generator = self._workload.create_generator(f"burst/{event_index}")
        key_index = self._workload.draw_key_index(generator)
        for _ in range(event.request_count or 0):
            lengths = self._workload.draw_lengths(
                generator, event.prompt_tokens, event.output_tokens
            )
            request = self._workload.draw_request(generator, lengths, key_index)
            self._start_task(self._send_request(request, "burst"))

    async def cancel_requests(self) -> None:
        """End all clients. Their streams are recorded as cancelled."""
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start_task(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        task = self._task_group.create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    async def _send_request(
        self, request: PlannedRequest, kind: str, has_started: asyncio.Event | None = None
    ) -> Sequence[int]:
        """Return the tokens that arrived."""
        body = {
            "model": self._model_name,
            "prompt": request.prompt.tolist(),
            "seed": request.seed,
            "max_tokens": request.max_tokens,
            "temperature": TEMPERATURE,
            "ignore_eos": True,
            "return_token_ids": True,
        }
        chunks = self._clients[request.key_index].stream_completion(body)
        del body
        stream = _Stream(request, kind, get_time_s())
        self._streams.append(stream)
        self._connections[stream] = chunks
        has_started = has_started or asyncio.Event()
        try:
            async with contextlib.aclosing(chunks):
                stream.outcome = await self._read_tokens(stream, chunks, has_started)
        except RefusedError as error:
            stream.outcome, stream.message = "refused", str(error)
        except StreamError as error:
            stream.outcome, stream.message = "error", str(error)
        except StreamLostError as error:
            stream.outcome, stream.message = "lost", str(error)
        finally:
            stream.end_s = get_time_s()
            stream.request_id, stream.resume_count = chunks.request_id, chunks.resume_count
            del self._connections[stream]
            has_started.set()
        if stream.message:
            await asyncio.sleep(RETRY_DELAY_S)
        return stream.token_ids

    async def _read_tokens(
        self, stream: _Stream, chunks: Completion, has_started: asyncio.Event
    ) -> Outcome:
        request = stream.request
        async for chunk in chunks:
            for choice in chunk["choices"]:
                for token_id in choice.get("token_ids") or ():
                    stream.token_ids.append(token_id)
                    stream.token_indexes.append(choice["token_index"])
                    stream.token_times_s.append(get_time_s())
                    self.token_count += 1
                    has_started.set()
                    if len(stream.token_ids) == request.cancel_after_count:
                        return "cancelled"
                    if len(stream.token_ids) == request.pause_after_count:
                        await asyncio.sleep(SLOW_READER_PAUSE_S)
        return "completed"

    def iterate_records(self, start_s: float) -> Iterator[StreamRecord]:
        for stream in self._streams:
            request = stream.request
            yield StreamRecord(
                prompt=request.prompt.tolist(),
                seed=request.seed,
                max_tokens=request.max_tokens,
                temperature=TEMPERATURE,
                ignore_eos=True,
                sent_s=round(stream.sent_s - start_s, 4),
                end_s=round((stream.end_s or get_time_s()) - start_s, 4),
                token_ids=stream.token_ids.tolist(),
                token_indexes=stream.token_indexes.tolist(),
                token_times_s=[round(time_s - start_s, 4) for time_s in stream.token_times_s],
                slow_reader=len(stream.token_ids) >= (request.pause_after_count or float("inf")),
                outcome=stream.outcome,
                kind=stream.kind,
                key_index=request.key_index,
                request_id=stream.request_id,
                resume_count=stream.resume_count,
                message=stream.message,
            )
