"""Turns changes of requests into writes, and stored changes into updates for gateways. No I/O."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from itertools import islice

import msgspec
from msgspec.structs import replace

from layerpool.ledger import layout
from layerpool.ledger.accounts import Accounts
from layerpool.ledger.requests import Request
from layerpool.ledger.retention import RetentionClock
from layerpool.ledger.space import SpaceAccounts
from layerpool.ledger.write_log import Transaction, WriteLog
from layerpool.protocol.ledger import (
    Chunk,
    RequestPhase,
    RequestState,
    RequestUpdate,
    RequestUpdates,
)
from layerpool.store.interface import Page

SAVE_INTERVAL_S, MAX_SAVES_PER_S = 1.0, 100  # of the new tokens of requests without a watcher
MAX_WATCHED_BYTES_PER_S = 500_000  # of the requests whose clients wait for each save
MAX_PERIODIC_LOG_LENGTH = 100  # periodic saves yield to admissions and grants


@dataclass
class _Outbox:
    updates: list[RequestUpdate] = field(default_factory=list)
    added_token_count: int = 0
    completed_count: int = 0


class RequestWriter:
    """A gateway learns of a state or a grant only once the store has it.

    There is one exception: while the store refuses writes, a key without a daily limit gets its
    grants at once, so that a full disk stops no stream. The gateway then keeps them in a file.
    """

    def __init__(self, accounts: Accounts, space: SpaceAccounts, clock: RetentionClock) -> None:
        self.log = WriteLog()
        self.is_store_failing = False
        self.outboxes: defaultdict[str, _Outbox] = defaultdict(_Outbox)  # by gateway id
        self.unsaved: dict[Request, None] = {}  # with tokens that `log` lacks, oldest first
        self._watched: dict[Request, None] = {}  # those of `unsaved` whose clients wait for a save
        self._accounts = accounts
        self._space = space
        self._clock = clock

    def schedule_save(self, request: Request) -> None:
        self.unsaved[request] = None
        if request.watcher_ids:
            self._watched[request] = None

    def cancel_save(self, request: Request) -> None:
        self.unsaved.pop(request, None)
        self._watched.pop(request, None)

    def save_request(self, request: Request, record_parts: Page | None = None) -> int:
        """Log the request's state with its key's usage, and return the bytes of the writes."""
        self.cancel_save(request)
        writes = Page(record_parts or {})
        if request.has_full_tail:
            state = request.state
            chunk_key = layout.get_chunk_key(request.request_id, state.chunk_count)
            writes[chunk_key] = msgspec.msgpack.encode(state.tail)
            tail = Chunk(state.tail.end_token_index)
            request.update_state(chunk_count=state.chunk_count + 1, tail=tail)
        writes |= self._accounts.charge_request(request)
        self._clock.record_activity(request)
        writes |= self._encode_state(request)
        if request.state.phase is RequestPhase.DELETED:
            writes = self._delete_content(request, writes)
        request.used_s = self._clock.uptime_s
        size_bytes = self._log_writes(request, request.state, writes)
        for gateway_id in request.serials.keys() - request.state.grants.keys():
            if gateway_id not in request.watcher_ids:
                del request.serials[gateway_id]
        return size_bytes

    def confirm_request(self, request: Request) -> None:
        """Send the logged state to the request's gateways once the store has it."""
        assert request.logged_state is not None
        self._log_writes(request, request.logged_state, {})

    def _log_writes(self, request: Request, state: RequestState, writes: Page) -> int:
        updates = self._create_updates(request, state)
        transaction = Transaction(writes, partial(self._publish, request, state, updates))
        request.pending_save_count += 1
        self.log.append_transaction(transaction)
        if self.is_store_failing:
            self.publish_unstored_grants(request)
        return transaction.size_bytes

    def save_new_tokens(self, elapsed_s: float) -> None:
        """Save the requests that are due, within the rates of `elapsed_s`."""
        if self.is_store_failing or len(self.log) > MAX_PERIODIC_LOG_LENGTH:
            return
        free_bytes = MAX_WATCHED_BYTES_PER_S * elapsed_s
        while self._watched and free_bytes > 0:
            free_bytes -= self.save_request(next(iter(self._watched)))
        due_s = self._clock.uptime_s - SAVE_INTERVAL_S
        due_requests = (request for request in self.unsaved if request.used_s <= due_s)
        for request in list(islice(due_requests, math.ceil(MAX_SAVES_PER_S * elapsed_s))):
            self.save_request(request)

    def publish_unstored_grants(self, request: Request) -> None:
        state = request.state
        is_limited = self._accounts.get_limits(state.key_id).max_tokens_per_day is not None
        if request.stored_state and not (is_limited or state.is_background):
            for gateway_id, update in self._create_updates(request, state).items():
                unstored = replace(update, state=request.stored_state, is_stored=False)
                self.outboxes[gateway_id].updates.append(unstored)

    def send_updates(self, send: Callable[[str, RequestUpdates], None]) -> None:
        """Pass each gateway id with its updates to `send`."""
        while self.outboxes:
            gateway_id, box = self.outboxes.popitem()
            send(
                gateway_id, RequestUpdates(box.updates, box.added_token_count, box.completed_count)
            )

    def _encode_state(self, request: Request) -> Page:
        request_id, old, new = request.request_id, request.logged_state, request.state
        if old == new:
            return {}
        request.logged_state = new
        old_keys = _list_state_keys(request_id, old) if old else []
        writes = Page.fromkeys(old_keys) | self._space.record_change(old, new)
        writes |= dict.fromkeys(layout.list_expiry_keys(request_id, new), b"1")
        return writes | {layout.get_state_key(request_id, new): msgspec.msgpack.encode(new)}

    def _delete_content(self, request: Request, writes: Page) -> Page:
        """Return the last writes. Until they are stored, a new ledger repeats the deletion."""
        self.log.append_transaction(Transaction(writes))
        self.log.append_deletes(layout.list_content_keys(request.request_id, request.state))
        request.update_state(record_part_count=0, chunk_count=0)
        if request.state.grants:
            return self._encode_state(request)
        request.logged_state = request.state
        return {layout.get_state_key(request.request_id, request.state): None}

    def _create_updates(self, request: Request, state: RequestState) -> dict[str, RequestUpdate]:
        grants = state.grants if state.phase is RequestPhase.RUNNING else {}
        return {
            gateway_id: RequestUpdate(
                request.request_id,
                serial,
                state,
                grants.get(gateway_id, 0),
                request.refusal,
                is_watched=bool(request.watcher_ids),
            )
            for gateway_id, serial in request.serials.items()
        }

    def _publish(
        self, request: Request, state: RequestState, updates: dict[str, RequestUpdate]
    ) -> None:
        request.stored_state = state
        request.pending_save_count -= 1
        for gateway_id, update in updates.items():
            self.outboxes[gateway_id].updates.append(update)


def _list_state_keys(request_id: str, state: RequestState) -> list[str]:
    return [layout.get_state_key(request_id, state), *layout.list_expiry_keys(request_id, state)]
