"""The one order in which sequences get memory and prefill."""

from __future__ import annotations

from enum import IntEnum
from typing import NamedTuple


class ServiceClass(IntEnum):
    """Each class is prefilled before the next. A replay has, or may have, sent a token."""

    LOW_USAGE_KEY = 0  # an interactive sequence that a dominant API key's streams have kept waiting
    REPLAY = 1
    INTERACTIVE = 2
    BATCH_REPLAY = 3
    BATCH = 4


class Urgency(IntEnum):
    OVERDUE = 0  # `WaitingQueue` has promoted it within its class, after `OVERDUE_S`
    REGULAR = 1


class Priority(NamedTuple):
    """Lower values go first, field by field. Equal ones go in the order of their enqueueing.

    | `service_class`        | `tag` if `REGULAR`        | `tag` if `OVERDUE`     |
    | ---------------------- | ------------------------- | ---------------------- |
    | `LOW_USAGE_KEY`        | Tokens to compute         |                        |
    | `REPLAY`               | Tokens to compute         | Time of its last token |
    | `BATCH_REPLAY`         | Tokens to compute         |                        |
    | `INTERACTIVE`, `BATCH` | Finish tag of `FairClock` | 0                      |
    """

    service_class: ServiceClass = ServiceClass.INTERACTIVE
    urgency: Urgency = Urgency.REGULAR
    tag: float = 0.0

    @property
    def is_overdue(self) -> bool:
        return self.urgency is Urgency.OVERDUE
