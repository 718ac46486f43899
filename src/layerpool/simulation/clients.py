"""Clients that call a coordinator's gateway without HTTP, and resume as `AsyncClient` does."""

from __future__ import annotations

import asyncio
import itertools
from collections.abc import AsyncGenerator, Mapping
from typing import Any

import msgspec

from layerpool.client import (
    MIN_RETRY_DELAY_S,
    SILENCE_TIMEOUT_S,
    RefusedError,
    StreamError,
    StreamLostError,
)
from layerpool.errors import LayerpoolError, PoolOverloadedError
from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.api_keys import KEY_PREFIX, ApiKey
from layerpool.gateway.openai.parameters import CompletionBody
from layerpool.gateway.requests.generation import Generation
from layerpool.simulation.machines import CoordinatorMachine
from layerpool.simulation.pool import SimulatedPool
from layerpool.simulation.store import StoreServer

CHECK_INTERVAL_S = 0.25


def create_api_key(store: StoreServer, key_id: str, **settings: Any) -> ApiKey:
    """Store a key without a secret. `settings` are fields of `KeySettings`."""
    key = ApiKey(id=key_id, name=key_id, digest="", is_admin=False, created_unix_s=0, **settings)
    store.commit({KEY_PREFIX + key_id: msgspec.json.encode(key)})
    return key


class Gateways:
    """Closes the connections of a coordinator that has been silent or isolated for too long."""

    def __init__(self, pool: SimulatedPool) -> None:
        self.pool = pool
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
        store = gateways.pool.world.store
        self._key = create_api_key(store, f"key-{key_index}", cache_group=cache_group)
        self._key_index = key_index

    def stream_completion(self, body: Mapping[str, Any]) -> SimulatedCompletion:
        return SimulatedCompletion(
            self._gateways, CompletionBody(**body, stream=True), self._key, self._key_index
        )


class SimulatedCompletion:
    """Implements `Completion`. Its connection is a task in a coordinator's process."""

    def __init__(
        self, gateways: Gateways, body: CompletionBody, key: ApiKey, first_index: int
    ) -> None:
        self.current_url: str | None = None
        self.request_id: str | None = None  # set when the request is admitted
        self.resume_count = 0
        self._gateways = gateways
        self._body = body
        self._key = key
        self._coordinator_indexes = itertools.count(first_index)
        self._token_ids: list[int] = []
        self._error: LayerpoolError | None = None
        self._connection: asyncio.Task[None] | None = None
        self._changed = asyncio.Event()

    async def __aiter__(self) -> AsyncGenerator[dict[str, Any]]:
        for index in range(self._body.max_tokens or 0):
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
            if self._gateways.is_usable(machine):
                break
            await asyncio.sleep(MIN_RETRY_DELAY_S)
        self.resume_count += self.request_id is not None
        self.current_url, self._gateways.completions[self] = machine.name, None
        self._connection = machine.process.create_task(self._receive_tokens(machine))
        self._connection.add_done_callback(self._handle_connection_end)

    def _handle_connection_end(self, connection: asyncio.Task[None]) -> None:
        if connection is self._connection:
            self.disconnect()

    async def _open_generation(self, machine: CoordinatorMachine) -> Generation | None:
        try:
            if self.request_id is not None:
                return await machine.registry.find_generation(
                    self.request_id, self._key, ("completion",)
                )
            [generation] = await machine.admissions.admit_request(
                "completion", self._body, self._key
            )
        except LayerpoolError as error:
            status = 429 if isinstance(error, PoolOverloadedError) else 503
            status = error.status if isinstance(error, ApiError) else status
            if self.request_id is None:
                self._error = RefusedError(status, str(error))
            elif status != 503:
                self._error = StreamLostError(str(error))
            else:
                await asyncio.sleep(MIN_RETRY_DELAY_S)
            return None
        self.request_id = generation.request_id
        return generation

    async def _receive_tokens(self, machine: CoordinatorMachine) -> None:
        if (generation := await self._open_generation(machine)) is None:
            return
        with machine.registry.attach_reader(generation):
            while len(self._token_ids) < generation.record.request.max_tokens:
                if token_ids := generation.output.token_ids[len(self._token_ids) :]:
                    while not self._gateways.pool.is_reachable(machine):
                        await asyncio.sleep(CHECK_INTERVAL_S)
                    self._token_ids += token_ids
                    self._changed.set()
                elif generation.error:
                    self._error = StreamError(str(generation.error))
                    return
                else:
                    generation.start_computation()
                    await generation.wait_for_change()
