"""A gateway's connection to the current ledger. Calls wait through a failover."""

from __future__ import annotations

import asyncio
import itertools
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from layerpool.environment import get_random, get_time_s
from layerpool.ledger.layout import RECORD_PART_BYTES
from layerpool.protocol.ledger import (
    Admit,
    Command,
    FlushReply,
    FlushRequest,
    LedgerCall,
    LedgerReply,
    RequestUpdates,
)
from layerpool.protocol.messages import Message
from layerpool.store.interface import StoreUnavailableError

CALL_TIMEOUT_S = 20.0
"""Exceeds a failover in which etcd elects a leader, and the previous ledger's lease then ends."""
STORE_CHECK_INTERVAL_S = 0.25
PART_TIMEOUT_S = 0.5  # is added for each part of a record, which takes a commit of its own
MAX_UNANSWERED_BYTES = 32 * 2**20
"""Of the records in sent calls. Further ones wait, since a full buffer closes a connection."""


class Reporter(Protocol):
    """The gateway's side of its requests."""

    def handle_updates(self, updates: RequestUpdates) -> None: ...

    def repeat_reports(self) -> None:
        """Report every request again, because a new connection may have a new ledger."""

    def send_reports(self, includes_tokens: bool = False) -> None: ...


@dataclass(eq=False)
class _Call:
    command: Command
    reply: asyncio.Future[LedgerReply]
    timeout_s: float
    start_s: float
    size_bytes: int  # of its records
    is_sent: bool = False


class LedgerClient:
    def __init__(self, is_cut_off: Callable[[], bool]) -> None:
        """`is_cut_off` tells whether a wait for the next ledger would be in vain."""
        self.gateway_id = get_random().randbytes(6).hex()
        self.disconnected_s: float | None = get_time_s()  # None while it is connected
        self.is_cut_off = is_cut_off
        self._reporter: Reporter | None = None
        self._send: Callable[[Message], None] | None = None
        self._calls: dict[int, _Call] = {}
        self._unsent_calls: dict[int, _Call] = {}  # on this connection, oldest first
        self._unanswered_bytes = 0
        self._call_ids = itertools.count()
        self._has_reporter = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None  # one for all calls, which can be thousands

    @property
    def is_connected(self) -> bool:
        return self._send is not None

    def set_reporter(self, reporter: Reporter) -> None:
        self._reporter = reporter
        self._has_reporter.set()

    async def wait_for_reporter(self) -> None:
        """Call this before `open_connection`."""
        await self._has_reporter.wait()

    def open_connection(self, send: Callable[[Message], None]) -> None:
        assert self._reporter is not None
        self._send, self.disconnected_s = send, None
        self._reporter.repeat_reports()
        self._unsent_calls, self._unanswered_bytes = dict(self._calls), 0
        self._send_calls()

    def close_connection(self) -> None:
        if self._send is not None:
            self._send, self.disconnected_s = None, get_time_s()

    def send_message(self, message: Message) -> None:
        if self._send is not None:
            self._send(message)

    def handle_message(self, message: Message) -> None:
        assert self._reporter is not None
        if isinstance(message, RequestUpdates):
            self._reporter.handle_updates(message)
        elif isinstance(message, FlushRequest):
            self._reporter.send_reports(message.includes_tokens)
            self.send_message(FlushReply(message.flush_id))
        elif isinstance(message, LedgerReply):
            call = self._calls.get(message.call_id)
            if call and not call.reply.done():
                call.reply.set_result(message)

    async def call_ledger(self, command: Command, timeout_s: float = CALL_TIMEOUT_S) -> LedgerReply:
        """Send `command` to the ledger, and return its reply.

        After `StoreUnavailableError`, the ledger may still have applied `command`.
        """
        call_id, loop = next(self._call_ids), asyncio.get_running_loop()
        sizes = [len(item.record) for item in command.choices] if isinstance(command, Admit) else []
        timeout_s += PART_TIMEOUT_S * sum(size // RECORD_PART_BYTES for size in sizes)
        call = _Call(command, loop.create_future(), timeout_s, get_time_s(), sum(sizes))
        self._calls[call_id] = self._unsent_calls[call_id] = call
        self._timer = self._timer or loop.call_later(STORE_CHECK_INTERVAL_S, self._expire_calls)
        try:
            self._send_call(call_id)
            return await call.reply
        finally:
            del self._calls[call_id]
            if self._unsent_calls.pop(call_id, None) is None and call.size_bytes:
                self._unanswered_bytes -= call.size_bytes
                self._send_calls()

    def _expire_calls(self) -> None:
        is_cut_off, now_s = self.is_cut_off(), get_time_s()
        for call in self._calls.values():
            if is_cut_off and now_s - call.start_s >= STORE_CHECK_INTERVAL_S:
                message = "this coordinator does not reach the store or the request ledger"
            elif now_s - call.start_s > call.timeout_s:
                message = f"the request ledger has not answered within {call.timeout_s:g} s"
            else:
                continue
            if not call.reply.done():
                call.reply.set_exception(StoreUnavailableError(message))
        self._timer = None
        if self._calls:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(STORE_CHECK_INTERVAL_S, self._expire_calls)

    def _send_calls(self) -> None:
        for call_id in list(self._unsent_calls):
            self._send_call(call_id)

    def _send_call(self, call_id: int) -> None:
        call = self._unsent_calls[call_id]
        is_blocked = call.size_bytes and self._unanswered_bytes >= MAX_UNANSWERED_BYTES
        if self._send is None or self._reporter is None or is_blocked or call.reply.done():
            return
        del self._unsent_calls[call_id]
        self._unanswered_bytes += call.size_bytes
        self._reporter.send_reports()  # a call must see what this gateway's clients have seen
        self._send(LedgerCall(call_id, call.command, is_retry=call.is_sent))
        call.is_sent = True
