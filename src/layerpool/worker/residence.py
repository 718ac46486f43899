"""Sums a microbatch's time on workers, each by its own clock, in its `residence_s`."""

from __future__ import annotations

from typing import TypeVar

from msgspec.structs import replace

from layerpool.environment import get_time_s
from layerpool.protocol.messages import Message, Microbatch, MicrobatchResult

MessageT = TypeVar("MessageT", bound=Message)


def record_arrival(message: MessageT) -> MessageT:
    """Return `message` with its arrival time subtracted from its residence.

    Until `record_departure`, the sum of the result is offset by the clock's value.
    """
    return _add_residence(message, -get_time_s())


def record_departure(message: MessageT) -> MessageT:
    return _add_residence(message, get_time_s())


def _add_residence(message: MessageT, duration_s: float) -> MessageT:
    if isinstance(message, Microbatch | MicrobatchResult) and message.residence_s is not None:
        return replace(message, residence_s=message.residence_s + duration_s)
    return message
