"""Decides whether a coordinator may use its store, and has the workers witness its generation.

The API, enrollment and the lease all depend on `StoreGuard.state`.
"""

from __future__ import annotations

import asyncio
import contextlib
import enum
import logging
import math
import random
import secrets
import shlex
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Protocol

import msgspec

from layerpool.coordinator.state import StoreKind
from layerpool.coordinator.storage.policy import PolicyCache
from layerpool.coordinator.storage.revocations import (
    Revocations,
    apply_revocations,
    read_revocations,
)
from layerpool.coordinator.storage.store_history import (
    Generation,
    StoreHistory,
    add_archived_timelines,
    read_history,
    sign_generation,
    verify_generation,
    write_history,
)
from layerpool.desktop.generation_file import GenerationFile
from layerpool.errors import LayerpoolError
from layerpool.security.authority import PoolAuthority
from layerpool.security.interface import PeerIdentity
from layerpool.security.rpc import Request
from layerpool.store.interface import Store, StoreUnavailableError
from layerpool.transport.tasks import wait_for_event

POLL_INTERVAL_S = 1.0
START_POLL_INTERVAL_S = 0.1
CONFIRMATION_DELAY_S = 1.0  # after the first witness; in which any running node can object
START_TIMEOUT_S = 3.0  # until which a request waits for the confirmation
OBJECTION_TIME_S = 6.0  # after a start, in which a coordinator listens and each worker connects
SYNCHRONIZATION_TIMEOUT_S = 1.0
CONFIRMATION_TIMEOUT_S = 10.0
MIN_RAISE_INTERVAL_S = 10.0  # for requests and usage, since each worker writes each generation
REQUEST_WITNESS_COUNT = 2  # the workers that receive the generation of each request

logger = logging.getLogger(__name__)


class StoreState(enum.Enum):
    """Each value is the message of a refusal."""

    UNREAD = "the store is unavailable"
    UNCONFIRMED = (
        "no worker has confirmed since this coordinator's start that its store is current; start "
        "a worker of the pool, or run `layerpool confirm` on the coordinator's machine"
    )
    CURRENT = ""
    OUTDATED = (
        "this coordinator's store is outdated: a node has seen a generation that it lacks, so it "
        "is an old copy, or a restore has replaced it; stop this coordinator, or, to discard what "
        "any other copy holds, run `layerpool confirm --replace` on its machine"
    )


class ConfirmStore(Request):
    """An operator's confirmation. With `is_replacement`, the store replaces all other copies."""

    is_replacement: bool


class Witness(Protocol):
    """A connected worker."""

    generation: Generation | None

    def send_update(self) -> None: ...


class StoreGuard:
    def __init__(
        self,
        authority: PoolAuthority,
        store: Store,
        policies: PolicyCache,
        data_directory: Path,
        store_kind: StoreKind,
        load_workers: Callable[[], Awaitable[dict[str, PeerIdentity]]],
        has_peers: Callable[[], bool],
    ) -> None:
        self.state = self._logged_state = StoreState.UNREAD
        self.witnesses: set[Witness] = set()
        self._load_workers = load_workers
        self._has_peers = has_peers
        self._key = authority.token_key
        self._store = store
        self._policies = policies
        self._data_directory = data_directory
        self._timeline_id = secrets.token_hex(8)
        self._history: StoreHistory | None = None  # as last read
        self._announced_history: StoreHistory | None = None  # for all workers
        self._next_announcement_s = 0.0
        self._request_witnesses: set[Witness] = set()  # get `_history` instead
        self._unverified_generations: set[Generation] = set()
        self._adopted_revocations: set[Revocations] = set()
        self._reporters: dict[str, bool] = {}  # by name: whether it had a generation
        self._reported_token_ids: dict[str, tuple[str, ...]] = {}  # the revoked ones, by worker
        self._objection_deadline_s = time.monotonic() + OBJECTION_TIME_S
        self._is_confirmed = False
        self._confirmation_time_s = math.inf
        self._start_deadline_s = time.monotonic() + START_TIMEOUT_S
        self._change_count = self._raised_change_count = self._urgent_change_count = 0
        self._request_change_count = 0
        self._next_raise_s = 0.0
        self._has_work = asyncio.Event()
        self._has_progress = asyncio.Event()
        self._lock = asyncio.Lock()
        # Only an existing etcd is apart from this disk. A managed member's log is its own witness.
        self._file = GenerationFile(data_directory) if store_kind == "external" else None

    @property
    def is_current(self) -> bool:
        """Whether the store is current by every report so far, as a new lease requires."""
        return self.state is StoreState.CURRENT and not self._unverified_generations

    @property
    def is_refusing(self) -> bool:
        return self.state in (StoreState.UNCONFIRMED, StoreState.OUTDATED)

    @property
    def needs_confirmation(self) -> bool:
        return not (self._is_confirmed or self._has_peers() or self.state is StoreState.OUTDATED)

    async def require_current_store(self) -> None:
        """Raise `StoreUnavailableError` unless the store may answer."""
        if self.state is not StoreState.CURRENT:
            deadline_s = self._start_deadline_s
            if self._confirmation_time_s < math.inf:
                deadline_s = max(deadline_s, self._confirmation_time_s + START_TIMEOUT_S)
            await self._wait_until(
                lambda: self.state in (StoreState.CURRENT, StoreState.OUTDATED),
                deadline_s - time.monotonic(),
            )
        if self.state is not StoreState.CURRENT:
            raise StoreUnavailableError(self.state.value)

    def check_not_outdated(self) -> None:
        if self.state is StoreState.OUTDATED:
            raise LayerpoolError(self.state.value)

    async def wait_until_read(self) -> None:
        """Return also after `CONFIRMATION_TIMEOUT_S`, since the store may refuse writes."""
        await self._wait_until(lambda: self.state is not StoreState.UNREAD, CONFIRMATION_TIMEOUT_S)

    async def wait_until_newly_outdated(self) -> None:
        await self._wait_until(lambda: self.state is not StoreState.OUTDATED, None)
        await self._wait_until(lambda: self.state is StoreState.OUTDATED, None)

    def record_change(self) -> None:
        """Raise the generation within `MIN_RAISE_INTERVAL_S`."""
        self._change_count += 1

    def request_generation(self) -> None:
        """Raise the generation now."""
        self._urgent_change_count = self._change_count = self._change_count + 1
        self._has_work.set()

    async def record_request(self) -> None:
        """Return once a few workers have been sent a generation that follows the caller's write.

        With peers, their logs are the witnesses of each write.
        """
        if self.witnesses and not self._has_peers():
            self._request_change_count = change_count = self._change_count = self._change_count + 1
            self._has_work.set()
            await self._wait_until(
                lambda: self._raised_change_count >= change_count or self.is_refusing,
                SYNCHRONIZATION_TIMEOUT_S,
            )

    async def record_access_change(self) -> None:
        """Raise the generation now, and return once a worker, if any is connected, has saved it.

        From then on, a copy of the store from before the caller's write is outdated.
        """
        self.request_generation()
        change_count = self._change_count

        def is_witnessed() -> bool:
            if self._announced_history is None or self.state is not StoreState.CURRENT:
                return True
            announced = self._announced_history.generation
            generations = [item.generation for item in self.witnesses]
            is_saved = not generations or any(
                item and item >= announced and self._is_verified(item) for item in generations
            )
            return self._raised_change_count >= change_count and is_saved

        await self._wait_until(is_witnessed, SYNCHRONIZATION_TIMEOUT_S)

    async def confirm_store(self, request: ConfirmStore, peer: object) -> None:
        async with self._lock:
            if request.is_replacement:
                await self._start_era()
            self._is_confirmed = True
            await self._synchronize_state()
        self.check_not_outdated()
        await self._wait_until(lambda: self.state is StoreState.CURRENT, CONFIRMATION_TIMEOUT_S)
        await self.require_current_store()

    # Workers.

    def record_report(
        self, name: str, signed_generation: bytes, can_confirm: bool
    ) -> Generation | None:
        generation = verify_generation(signed_generation, self._key)
        if generation:
            self._reported_token_ids[name] = generation.revoked_token_ids
        if can_confirm:
            self._reporters[name] = generation is not None
        if generation and not self._is_verified(generation):
            self._unverified_generations.add(generation)
        if not self.is_current:
            self._has_work.set()
        self._notify_waiters()
        return generation

    async def wait_until_verified(self, generation: Generation | None) -> None:
        """Return once `state` reflects a reported `generation`, or if the store is unavailable."""
        await self._wait_until(
            lambda: generation not in self._unverified_generations, SYNCHRONIZATION_TIMEOUT_S
        )

    async def has_witnessed_revocation(self, token_id: str) -> bool:
        """Return whether a worker shows that a coordinator token is revoked. Needs no quorum."""

        def is_revoked() -> bool:
            return any(token_id in token_ids for token_ids in self._reported_token_ids.values())

        await self._wait_until(is_revoked, self._objection_deadline_s - time.monotonic())
        return is_revoked()

    def is_of_later_era(self, generation: Generation | None) -> bool:
        return bool(generation and self._history and generation.era > self._history.era)

    def sign_successor(
        self, generation: Generation | None, witness: Witness | None = None
    ) -> bytes | None:
        """Return the generation for `witness`, unless `generation` may not advance to it."""
        history = self._history if witness in self._request_witnesses else self._announced_history
        if history is None or self.state is not StoreState.CURRENT:
            return None
        if generation == history.generation or (
            generation
            and not (self._is_verified(generation) and history.has_generation(generation))
        ):
            return None
        return sign_generation(history.generation, self._key)

    # The store.

    async def synchronize_forever(self) -> None:
        self._start_deadline_s = time.monotonic() + START_TIMEOUT_S
        while True:
            with contextlib.suppress(StoreUnavailableError):
                async with self._lock:
                    await self._synchronize_state()
            is_starting = self.state is StoreState.UNREAD or (
                self.state is StoreState.UNCONFIRMED and self._confirmation_time_s < math.inf
            )
            await wait_for_event(
                self._has_work, START_POLL_INTERVAL_S if is_starting else POLL_INTERVAL_S
            )

    async def _start_era(self) -> None:
        while True:
            history, revision = await read_history(self._store)
            if await write_history(self._store, history.start_era(time.time()), history, revision):
                logger.warning("an operator has made this store replace all other copies")
                return

    async def _synchronize_state(self) -> None:
        """Return once `state` reflects a read of the store that began after this call."""
        while not await self._try_synchronization():
            pass

    async def _try_synchronization(self) -> bool:
        """Return False if a peer's write or a worker's report has overtaken the read."""
        # A peer may have raised the generation, so only a read that follows a report can refute it.
        generations, change_count = set(self._unverified_generations), self._change_count
        reporters = dict(self._reporters)
        stored, revision = await read_history(self._store)
        own_generation = verify_generation(self._file.content if self._file else b"", self._key)
        witnessed = [*filter(None, [*generations, own_generation])]
        history = await add_archived_timelines(self._store, stored, witnessed)
        missing = [item for item in witnessed if not history.has_generation(item)]
        if highest := max(filter(None, [*missing, history.missing_generation]), default=None):
            self._set_state(StoreState.OUTDATED, stored)
            # For its peers, and for its next start.
            history = msgspec.structs.replace(history, missing_generation=highest)
        history = await self._adopt_revocations(history, witnessed)
        state, is_raised = StoreState.OUTDATED, False
        if not highest:
            is_confirmed = await self._check_confirmation(reporters, bool(history.timelines))
            state = StoreState.CURRENT if is_confirmed else StoreState.UNCONFIRMED
        is_urgent = self._is_raise_urgent(history)
        if state is StoreState.CURRENT and (
            is_raised := is_urgent or self._is_raise_due(change_count)
        ):
            if is_urgent:
                revocations = await read_revocations(self._store, self._policies)
                revocations = history.revocations.merge_later(revocations)
                history = msgspec.structs.replace(history, revocations=revocations)
            has_changes = change_count > self._raised_change_count
            history = history.raise_generation(self._timeline_id, has_changes)
        if history != stored and not await write_history(self._store, history, stored, revision):
            return False
        if is_raised:
            self._raised_change_count = change_count
        self._unverified_generations -= generations
        self._adopted_revocations.update(
            item.revocations
            for item in witnessed
            if not history.revocations.includes_all(item.revocations)
        )
        if state is not self.state and state is StoreState.CURRENT and self._unverified_generations:
            return False
        self._set_state(state, history, is_raised and not (is_urgent or generations))
        if self._file and state is StoreState.CURRENT and history.generation != own_generation:
            self._file.save_content(sign_generation(history.generation, self._key))
        return True

    async def _adopt_revocations(
        self, history: StoreHistory, generations: list[Generation]
    ) -> StoreHistory:
        """Apply those of `generations`, also to an outdated store, which an operator may keep."""
        known = history.revocations
        for generation in sorted(generations, reverse=True):
            if not (history.has_issued(generation) or self._has_revocations(known, generation)):
                await apply_revocations(self._store, self._policies, generation.revocations, known)
                known = generation.revocations.merge_later(known)
                known = known.merge_later(await read_revocations(self._store, self._policies))
        return msgspec.structs.replace(history, revocations=known)

    def _has_revocations(self, known: Revocations, generation: Generation) -> bool:
        """`known` can lack adopted keys, because their number is limited."""
        revocations = generation.revocations
        return known.includes_all(revocations) or revocations in self._adopted_revocations

    def _is_verified(self, generation: Generation) -> bool:
        """Return whether the last read shows that the store has all that `generation` tells of."""
        history = self._history
        if history is None or not history.has_generation(generation):
            return False
        return history.has_issued(generation) or self._has_revocations(
            history.revocations, generation
        )

    async def _check_confirmation(self, reporters: dict[str, bool], has_served: bool) -> bool:
        """Return whether the store is confirmed. It has the generations of `reporters`."""
        if self._is_confirmed:
            return True
        policy = await self._policies.refresh_policy(self._store)
        workers = await self._load_workers()
        names = {name for name, identity in workers.items() if not policy.is_revoked(identity)}
        # Without a generation, only its record shows that a worker belongs to this store.
        # A store without workers may be an image from before the first one, which then objects.
        if any(reporters.values()) or names & reporters.keys() or not names:
            time_s = time.monotonic() + CONFIRMATION_DELAY_S
            self._confirmation_time_s = min(self._confirmation_time_s, time_s)
        is_witnessed = time.monotonic() >= self._confirmation_time_s
        self._is_confirmed = self._has_peers() or is_witnessed or not (names or has_served)
        return self._is_confirmed

    def _is_raise_urgent(self, history: StoreHistory) -> bool:
        is_first = self._timeline_id not in history.timelines  # at a start, and in a new era
        return is_first or self._urgent_change_count > self._raised_change_count

    def _is_raise_due(self, change_count: int) -> bool:
        is_awaited = self._request_change_count > self._raised_change_count
        has_changes = change_count > self._raised_change_count
        return has_changes and (is_awaited or time.monotonic() >= self._next_raise_s)

    def _set_state(self, state: StoreState, history: StoreHistory, can_defer: bool = False) -> None:
        """With `can_defer`, most workers get `history` only with the next announcement."""
        is_starting = state is StoreState.UNCONFIRMED and time.monotonic() < self._start_deadline_s
        if state is not self._logged_state and not is_starting:
            self._logged_state = state
            if state is StoreState.CURRENT:
                logger.info("the store is current, at generation %d", history.generation.number)
            else:
                level = logging.ERROR if state is StoreState.OUTDATED else logging.WARNING
                option = f"--data-directory {shlex.quote(str(self._data_directory))}"
                logger.log(level, "the API answers 503: %s, with %s", state.value, option)
        is_changed = (state, history) != (self.state, self._history)
        self.state, self._history = state, history
        if is_changed:
            self._next_raise_s = time.monotonic() + MIN_RAISE_INTERVAL_S
        is_due = (
            history != self._announced_history and time.monotonic() >= self._next_announcement_s
        )
        if is_due or (is_changed and not can_defer):
            self._announced_history, self._request_witnesses = history, set()
            self._next_announcement_s = time.monotonic() + MIN_RAISE_INTERVAL_S
            for witness in self.witnesses:
                witness.send_update()
        elif is_changed:
            self._select_request_witnesses()
            for witness in self._request_witnesses:
                witness.send_update()
        self._notify_waiters()

    def _select_request_witnesses(self) -> None:
        selected = self._request_witnesses
        selected &= self.witnesses
        count = min(REQUEST_WITNESS_COUNT, len(self.witnesses)) - len(selected)
        selected.update(random.sample([*self.witnesses - selected], count))

    def _notify_waiters(self) -> None:
        self._has_progress.set()
        self._has_progress.clear()

    async def _wait_until(self, condition: Callable[[], bool], timeout_s: float | None) -> None:
        """Return also after `timeout_s`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    await self._has_progress.wait()
