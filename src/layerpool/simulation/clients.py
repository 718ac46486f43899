"""Clients that use a coordinator's router directly, and resume as `AsyncClient` does."""

from __future__ import annotations

import asyncio
import itertools
from collections.abc import AsyncGenerator, Mapping
from typing import Any

from layerpool.client import (
    MIN_RETRY_DELAY_S,
    SILENCE_TIMEOUT_S,
    RefusedError,
    StreamError,
)
from layerpool.coordinator.service import Coordinator
from layerpool.errors import LayerpoolError, PoolOverloadedError
from layerpool.models.interface import SamplingParameters
from layerpool.protocol.requests import GenerationRequest
from layerpool.simulation.machines import CoordinatorMachine
from layerpool.simulation.pool import SimulatedPool

CHECK_INTERVAL_S = 0.25


class Gateways:
    """Closes the connections of a coordinator that has been silent or isolated for too long."""

    def __init__(self, pool: SimulatedPool) -> None:
        self.pool = pool
        self.request_numbers = itertools.count()
        self.completions: dict[SimulatedCompletion, None] = {}  # those with a connection
        self._answered_s = dict.fromkeys(pool.spec.coordinator_names, 0.0)
        self._check_connections()

    def is_usable(self, machine: CoordinatorMachine) -> bool:
        service = machine.service
        return service is not None and self.pool.is_reachable(machine)

    def _check_connections(self) -> None:
        world = self.pool.world
        for machine in self.pool.coordinators:
            if self.is_usable(machine):
                machine.process.call_soon(self._check_isolation, machine)
            if world.clock.now_s - self._answered_s[machine.name] > SILENCE_TIMEOUT_S:
                for completion in list(self.completions):
                    if completion.current_url == machine.name:
                        completion.disconnect()
        world.driver.call_later(CHECK_INTERVAL_S, self._check_connections)

    def _check_isolation(self, machine: CoordinatorMachine) -> None:
        if machine.service and not machine.service.is_isolated():
            self._answered_s[machine.name] = self.pool.world.clock.now_s


class SimulatedClient:
    """Implements `Client` for one API key."""

    def __init__(self, gateways: Gateways, key_index: int, cache_group: str | None) -> None:
        self._gateways = gateways
        self._cache_group = cache_group
        self._key_index = key_index

    def stream_completion(self, body: Mapping[str, Any]) -> SimulatedCompletion:
        request = GenerationRequest(
            request_id=f"request-{next(self._gateways.request_numbers)}",
            api_key_id=f"key-{self._key_index}",
            prompt_token_ids=body["prompt"],
            max_tokens=body["max_tokens"],
            ignore_eos=body["ignore_eos"],
            sampling=SamplingParameters(body["seed"], body["temperature"]),
            cache_group=self._cache_group or f"key-{self._key_index}",
        )
        return SimulatedCompletion(self._gateways, request, self._key_index)


class SimulatedCompletion:
    """Implements `Completion`. Its connection is a task in a coordinator's process."""

    def __init__(self, gateways: Gateways, request: GenerationRequest, first_index: int) -> None:
        self.current_url: str | None = None
        self.request_id: str | None = None  # set when the request is admitted
        self.resume_count = 0
        self._gateways = gateways
        self._request = request
        self._coordinator_indexes = itertools.count(first_index)
        self._pipeline_id: int | None = None
        self._token_ids: list[int] = []
        self._error: LayerpoolError | None = None
        self._connection: asyncio.Task[None] | None = None
        self._changed = asyncio.Event()

    async def __aiter__(self) -> AsyncGenerator[dict[str, Any]]:
        for index in range(self._request.max_tokens):
            while index == len(self._token_ids):
                if self._error:
                    raise self._error
                self._changed.clear()
                if self._connection is None:
                    await self._connect()
                await self._changed.wait()
            yield {"choices": [{"token_index": index, "token_ids": [self._token_ids[index]]}]}

    async def aclose(self) -> None:
        self.disconnect()

    def disconnect(self) -> None:
        if self._connection:
            self._connection.cancel()
            del self._gateways.completions[self]
        self._connection = self.current_url = None
        self._changed.set()

    async def _connect(self) -> None:
        machines = self._gateways.pool.coordinators
        while True:
            machine = machines[next(self._coordinator_indexes) % len(machines)]
            if (service := machine.service) and self._gateways.is_usable(machine):
                break
            await asyncio.sleep(MIN_RETRY_DELAY_S)
        self.resume_count += self.request_id is not None
        self.current_url, self._gateways.completions[self] = machine.name, None
        self._connection = machine.process.create_task(self._receive_tokens(machine, service))
        self._connection.add_done_callback(self._handle_connection_end)

    def _handle_connection_end(self, connection: asyncio.Task[None]) -> None:
        if connection is self._connection:
            self.disconnect()

    async def _receive_tokens(self, machine: CoordinatorMachine, service: Coordinator) -> None:
        if self.request_id is None:
            try:
                pipeline_id = service.select_pipeline(self._request.api_key_id)
            except LayerpoolError as error:
                status = 429 if isinstance(error, PoolOverloadedError) else 503
                self._error = RefusedError(status, str(error))
                return
            self._pipeline_id = service.follow_prefix(self._request, pipeline_id)
            self.request_id = self._request.request_id
        stream = service.open_stream(self._request, list(self._token_ids), self._pipeline_id)
        try:
            while not stream.is_finished:
                await stream.wait_for_tokens(len(self._token_ids))
                while not self._gateways.pool.is_reachable(machine):
                    await asyncio.sleep(CHECK_INTERVAL_S)
                self._token_ids += stream.token_ids[len(self._token_ids) :]
                self._pipeline_id = stream.pipeline_id
                self._changed.set()
            if stream.error:
                self._error = StreamError(str(stream.error))
        finally:
            stream.close()
