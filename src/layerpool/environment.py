"""The clocks and the random generator of a process.

A simulation injects its own by setting `ENVIRONMENT` in the context of each simulated process.
"""

from __future__ import annotations

import random
import time
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass


@dataclass(frozen=True)
class Environment:
    get_time_s: Callable[[], float]  # monotonic
    get_unix_time_s: Callable[[], float]
    generator: random.Random


SYSTEM_ENVIRONMENT = Environment(time.perf_counter, time.time, random.SystemRandom())
ENVIRONMENT = ContextVar("environment", default=SYSTEM_ENVIRONMENT)


def get_time_s() -> float:
    return ENVIRONMENT.get().get_time_s()


def get_unix_time_s() -> float:
    return ENVIRONMENT.get().get_unix_time_s()


def get_random() -> random.Random:
    return ENVIRONMENT.get().generator
