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


class Priority(NamedTuple):
    """Lower values go first, field by field. Equal ones go in the order of their enqueueing."""

    service_class: ServiceClass = ServiceClass.INTERACTIVE
    deadline: float = 0.0  # in the tokens that `WaitingQueue` has admitted of that class
